# liveness-91: Waits for a core kept a member on one thread

**Status:** Fixed. It was in no release.

**Found by:** A model that restored a test which the fix of [clients-84](clients-84-costly-messages-delay-other-members.md) had changed from one caller to 3,000.

## How it shows

On a machine that was short of cores, one caller's backlog of short polls did not get all three of the API's threads in 60 s.
In a second run, 143 of 17,212 polls took over 1 ms, and the caller was set aside for 16,703 of them. We saw this in a unit test, and did not try it on a cluster.

## Cause

A long poll sets its caller aside for a hundred times its length, and the wall clock measured that. So a busy caller whose thread waited for a core for a hundredth of the time hardly ever came back.

## Fix

Only the thread's CPU time counts. A thread reads that at most once in 200 µs, and after each poll that seems long. The cost was not measured.

## Tests

`a_caller_is_not_set_aside_for_time_in_which_its_polls_did_not_run` and `one_callers_backlog_of_short_polls_runs_on_several_threads_at_once` failed before the fix.
`helpers_run_jobs_only_while_there_is_a_backlog` has one caller again. Three tests whose long polls slept now compute for as long, with the same assertions.
