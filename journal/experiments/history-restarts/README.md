# Power losses without object stores, under time-ordered IDs

The black-box scenario `history` passed on a build that had [storage-92](../../bugs/storage-92-a-run-that-was-rewritten-alone-deleted-itself.md). This patch adds `history-restarts`, in which nearly all IDs are
time-ordered, and everything is killed again and again while no store answers.

It did not show that bug either: on `8e8fc43d`, service returned within 0.8 s after each of six power losses. So it was not added. The loss lasts only until the next merge, and we guess that no
restart fell into that time. Pausing the traffic after the watermark rises, and restarting then, remains to be tried.
