# liveness-66: The fast site was evicted, and the slow one kept

**Status:** Fixed.

**Found by:** The simulator, at seed 4640.

## How it showed
Site A's disks took 900 ms. The witness evicted site B again and again, and nothing was decided for 100 s.

## Cause
Commits took over three times as long as site A's writes. The witness therefore blamed the link, for which either site may go.

## Fix
The link is not blamed if the site that would remain is far slower than the other.

A first guess was that idle nodes made a site of six machines look fast. With that change the seed passed, but only by chance and after 30 s, so it was dropped.

## Tests
That seed, and a row in `a_site_is_too_slow_only_if_commits_pass_the_threshold_and_the_other_would_be_far_faster`.
