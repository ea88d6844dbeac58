# 1612: A whole day from the manual, and the cap under faults

**Summary.** A model that wrote none of the code ran a day as the house and as banks, and raced debits at caps on real processes, on `e209c65c`. P14 and P15 held in every run.
