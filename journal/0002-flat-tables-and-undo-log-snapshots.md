# Flat tables, undo-log snapshots and content-addressed chunks

## Problem

A checkpoint of about 6 GB has to load in about a second, and has to be written while the apply thread keeps a p99 of
5 ms. The figures here are arithmetic from the design; measurements are in `docs/performance.md`.

## Memory layout

An array of separately allocated chunks costs a dependent load and a second bounds check on each access, and names could
not span chunks. Instead each table reserves address space for its design limit with `mmap(MAP_NORESERVE)` and never
moves, so report threads read it with no synchronization against growth. Closing returns the pages with `MADV_DONTNEED`,
and unmapping is left to the garbage collector, so a late reader sees zeros instead of a segmentation fault.

The simulator cannot reserve hundreds of gigabytes for each of thousands of servers (the 128 TB of address space would run
out between collections), so it uses small heap segments behind the same interface.

## Snapshots

| Option | Cost to the apply thread | Memory during a 30 s checkpoint at 5,000 changes/s |
| --- | --- | --- |
| Copy a 2 MB chunk at its first write | About 0.3 ms each. Hash indexes are written at random, so hundreds of chunks are hit in the first 100 ms. | Up to every index, gigabytes |
| Copy a 4 KiB page | About 2 µs each | 5 pages a change: 3 GB |
| `fork` | Tens of milliseconds for the page tables, then a 2 MB copy per fault; unsafe in a JVM | As the first |
| Log the old value of each word (chosen) | An uncontended lock and 16 bytes | 30 words a change: 72 MB, less as chunks are released |

The reader copies the live chunk without a lock, and then applies the undo log backwards. A word that changed during the
copy has an entry, so the torn copy is repaired.

## Sharing chunks

The first idea was to name a chunk by the last transaction that changed it. That relies on every server producing the
same bytes, and on transaction ids never repeating, which a restore breaks. A key of 128 bits of SHA-256 needs neither.
SHA-256 is too slow to verify on load (about 1.5 GB/s a core), so the key also holds a CRC32C, which the loader checks.

## Who writes

Detecting whether a standby exists would need a protocol between metadata servers. Instead a standby writes after N
records and the active after 2N, so the active writes only if no standby has.
