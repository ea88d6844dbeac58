# promises-946: The planted bugs could not run if `target` was a symbolic link

**Status:** Fixed.

**Found by:** A model, which ran one plant to check [promises-945](promises-945-a-script-did-not-wait-for-a-checkpoint.md).

**How it showed.** `meridian-plants` built its copy, and then said that a plant no longer applies.

**Cause.** The copy knew itself by a path that ends in `target/plants`. Cargo resolves links, so the copy took itself for the source, and tried to plant the bugs again.

**Fix.** The build of the copy gets an environment variable that says so.

**Test.** By hand, with `target` as a link: the same command failed before, and runs now. CI does not build the copy.
