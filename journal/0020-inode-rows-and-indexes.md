# Inode rows, one hash index and a treap

## Problem

The namespace has 32 million inodes with names of 15 to 60 bytes. It must fit in about 4 GB, load from a checkpoint with no
index rebuild, resolve a path in few cache misses, and list a directory of a million entries in name order, a page at a time.

## Options

Only the last was built. The other figures are arithmetic.

| Layout | Bytes per inode | Dependent misses per path component | Why not |
| --- | --- | --- | --- |
| A sorted child array per directory, as in HDFS | about 126 | 2 log n, so 8 to 40 | An insertion into a million entries moves megabytes, and the arrays need a general allocator. |
| One B-tree on parent and name | about 135 | 5 levels, and a name at each comparison | Splits and variable-length keys in fixed-width rows |
| Hash index, 80-byte rows, names in size classes | about 126 | 3.5 | One more miss, and free lists that fragment |
| Hash index, 128-byte rows with 52 name bytes inline | 138, measured | 2.7 | Chosen |

The index chains through the rows and grows by linear hashing, one bucket per insertion, so there is no rehash pause. Order
comes from a treap threaded through the same rows, at 8 bytes each. Its priorities are a hash of the row number, so sequential
or hostile names cannot unbalance it, and every server builds the same tree. Free lists and counters live in row 0, so a
checkpoint has nothing to rebuild.

## Measured

A throwaway probe, one thread, on a shared 32-vCPU AMD EPYC VM under other load: 2 million directories and 30 million files,
with uniformly random name lengths.

| | |
| --- | --- |
| Memory | 4.41 GB: rows 4.10, name tails 0.18, index 0.13 |
| A uniformly random path of 8 components | 4.8 to 4.9 µs |
| An insertion into a directory growing to a million entries | 5.7 µs |
| Walking that directory in pages of 1,000 | 0.22 to 0.31 s |

**Wrong guess.** I expected about 1 µs a path, from ten misses of 100 ns. It is five times that: four levels are cold rather
than three, half of all lookups visit a stranger's row first, and a miss costs more on this VM. That led to
[concurrent reads](0023-concurrent-reads.md).

**Wrong assumption.** Names were first ordered by unsigned bytes. The differential test showed that HDFS compares them as
signed, so `été` sorts before `a`.

## Summaries and recursive deletes

The design called for summaries in slices. A sliced sum is not atomic: a rename between slices can count a subtree twice or
not at all. So each directory row holds the totals below it, and an edit adds its difference to each ancestor. A summary is
then exact and takes constant time. The price is one row write per level in each edit that changes a size.

An ordinary user's summary or recursive delete must still check every directory's permissions. Locking the subtree was
rejected, because `du /` would stop all writes. Restarting the walk at any change would starve it. The walk runs in slices of
2,048 inodes, skips directories that hold only files, and checks again whatever is linked into the subtree or changes its
owner or mode meanwhile.

A delete unlinks in one record and frees up to 512 inodes and blocks, which covers an ordinary file. Further records free the
rest depth first. Freeing a directory before its children would be simpler, but its row could then be reused while the index
still held children with that parent, and a new directory would show a deleted one's files.
