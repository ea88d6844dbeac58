"""One node's faulty disk, as a test sees it. shim.c is the half that runs inside the node."""

import mmap
import os
import shutil
import struct
from collections import Counter

# What a rule does, unless it fails the call with an errno.
FREEZE = -1  # Stops the process just before the call, so that the power can be cut exactly there.
IGNORE = -2  # Makes an fsync do nothing, as if the code lacked it.
EVICT = -3  # On an `open`: drops from the cache the file's pages whose fsync has failed.

# These repeat shim.c.
PAGE, SECTOR, DIRTY, LOST = 4096, 512, 1, 2
RULE, RULES, COUNT_AT = struct.Struct("16s96s4i"), 8, 116


class Disk:
    def __init__(self, node_dir):
        self.data, self.state = node_dir / "data", node_dir / "disk"
        self.state.mkdir(exist_ok=True)
        with open(self.state / "rules", "a+b") as file:
            file.truncate(RULE.size * RULES)
            self.rules = mmap.mmap(file.fileno(), RULE.size * RULES)

    def inject(self, op, path, action, skip=0, count=1, slot=0):
        """After `skip` matching calls, the next `count` get `action`.

        `op` (open, stat, read, write, fsync, large-fsync, truncate, rename, link, unlink, mkdir, thread)
        and `path`, such as /log/*.wal, are shell patterns.
        """
        RULE.pack_into(self.rules, slot * RULE.size, op.encode(), path.encode(), skip, 0, action, 0)
        # The count goes last, because the node may be running, and the count puts the rule in force.
        struct.pack_into("i", self.rules, slot * RULE.size + COUNT_AT, count)

    def fired(self, slot=0):
        return RULE.unpack_from(self.rules, slot * RULE.size)[5]

    def heal(self, slot=0):
        struct.pack_into("i", self.rules, slot * RULE.size + COUNT_AT, 0)

    def set_aside(self):
        """The files that the node has taken for damaged."""
        return [str(it.relative_to(self.data)) for it in self.data.glob("damaged/**/*") if it.is_file()]

    def lost_pages(self):
        """How many pages a failed fsync has left in the cache alone. The node must be stopped."""
        maps = (it.read_bytes().ljust(32, b"\0") for it in self.state.glob("*.map"))
        return sum(struct.unpack_from("4Q", it)[3] for it in maps)

    def lose_power(self, rng, keep=None):
        """Drops or tears what is not durable. Each piece is kept with the probability `keep`."""
        undone: Counter[str] = Counter()
        paths = [*self.data.rglob("*"), *self.state.glob("kept-*")]
        paths += self.data.parents[2].glob("object-stores/*.objects/**/*")
        by_inode = {path.stat().st_ino: path for path in paths if path.is_file()}
        for map_file in self.state.glob("*.map"):
            if path := by_inode.get(int(map_file.stem)):
                chance = rng.choice([0, 0.5, 0.9]) if keep is None else keep
                undone["pages"] += self._revert_file(path, map_file, rng, chance)
        for list_file in self.state.glob("*.dir"):
            chance = rng.choice([0, 0.5]) if keep is None else keep
            undone["names"] += self._revert_names(list_file, rng, chance)
        for path in self.state.iterdir():
            if path.name != "rules":
                path.unlink()
        return undone

    @staticmethod
    def _revert_file(path, map_file, rng, keep):
        state = map_file.read_bytes().ljust(32, b"\0")
        durable_size, low, high, _ = struct.unpack_from("4Q", state)
        if not high:
            return 0
        reverted, cached_size = 0, path.stat().st_size
        size = cached_size if rng.random() < keep else durable_size
        if keep and durable_size < cached_size and rng.random() < 0.5:
            size = rng.randint(durable_size, cached_size)
        with open(path, "r+b") as file, open(map_file.with_suffix(".old"), "rb") as old:
            for page in range(low, high):
                kind, at = state[32 + page], page * PAGE
                is_cut = size > cached_size < at + PAGE
                if kind == LOST or (kind == DIRTY and (is_cut or rng.random() >= keep)):
                    is_torn = kind == DIRTY and not is_cut and keep and rng.random() < 0.3
                    start = at + SECTOR * rng.randrange(8) if is_torn else at
                    os.pwrite(file.fileno(), os.pread(old.fileno(), at + PAGE - start, start), start)
                    reverted += 1
            file.truncate(size)
        return reverted

    @staticmethod
    def _revert_names(list_file, rng, keep):
        """An operation stays if a later one on the same name does."""
        reverted, pinned = 0, set[str]()
        for line in reversed(list_file.read_text().splitlines()):
            kind, source, target, kept = line.split("\t")
            if {source, target} & pinned or rng.random() < keep:
                pinned |= {source, target}
                continue
            reverted += 1
            if kind == "C" and os.path.isdir(target):
                shutil.rmtree(target)
            elif kind == "C" and os.path.exists(target):
                os.unlink(target)
            elif kind == "R" and os.path.exists(target) and not os.path.exists(source):
                os.rename(target, source)
            if kept != "-" and not os.path.exists(target) and os.path.isdir(os.path.dirname(target)):
                os.link(kept, target)
        return reverted
