# 174 A start writes again only what can be unsynced

**Status:** Current.

## The problem

After a failed fsync Linux keeps the pages readable and never writes them, so a start writes the doubtful bytes again. It wrote the log's newest file, of up to 64 MiB, and each archive since its checkpoint or
index, each under one fsync. On a shared disk, a site's start held the other site's fsyncs for 184 ms.

## The options

| Option | For and against |
|---|---|
| Pace the same bytes | The start takes seconds longer |
| An fsync every 256 KiB | Neighbours wait for one step, but the disk stays busy |
| **That, and far fewer bytes** | Each writer must bound what it leaves unsynced |

The log has one doubtful write, and none if a mark has its number. An archive is now appended in steps of 256 KiB, and stops at a failed fsync, so only a segment's last 1.5 MiB is doubtful.
An earlier release could leave one whole batch doubtful, which is usually far shorter.

The log's segments are read on four threads, and then its groups' entries. The segments that a start prepares are paced.
Neither the time of a start nor its effect on neighbours has been measured since.
