# clients-2451: One relay's word makes a message absent

**Status:** Fixed. No release had it.

**Found by:** A model acting as a tester, on real processes.

**How it showed.** A message was stored while relay b2 was down. Relay b then lost its disk, and site A was down for some seconds. Only b2 denied the message, and the inbox passed it for good.

**Cause.** The gateway let a relay answer for a neighbour that was catching up. That assumed that both had the same messages, but a write needs only three of the four relays.

**Fix.** A relay that is catching up counts for nothing.

**Cost.** While one site is down and a relay of the other has a new disk, an inbox waits at a message that neither of the two has.

**Test.** `a_message_is_absent_only_on_the_word_of_a_quorum`. Two of its cases expected an answer from such a pair, and now expect a 503.
