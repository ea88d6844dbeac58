# What each call costs a node's shared threads

[`measure.py`](measure.py) fills a lab, repeats each kind of call, and prints the threads' CPU time for one call. Its first lines say how to run it. [Report 2450](../../reports/2450-what-each-call-costs-and-how-overloads-end.md) has the results.
