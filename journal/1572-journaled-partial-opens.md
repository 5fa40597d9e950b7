# Partial opens are journaled

**Problem.** A stream with a short prefetch size asks for later blocks by path, and compares nothing. The server's record of its open was in memory, so after a failover the JVM's open of a
replacement granted the old stream the new blocks. Refusing unknown streams failed 13 of 48 reads of unchanged files ([0935](0935-streams-with-a-short-prefetch.md)).

**Rule.** `PartialOpenTable` holds one version for each client and path. A later range gets tokens only for that version. A Java open that the table cannot account for gets every
block, and so needs no later range: a second version, an open in safe mode, and any open of a client that has had a row evicted. A version is the file id, the first block and the truncate
marker, which is what a stream's own comparison sees. `OpenedStreams`, with seven tables, and `PlaceholderStreams` are gone.

**Costs.** One record for a JVM's first partial request at a path, which runs on the apply thread. On the shared port, a prefix of a replaced file lists every block and has no checksum,
now for any length. The server cannot have both: an open equals `getFileBlockLocations`, and after a seek a stream's list has a gap, so expanding only its repeated open fails the comparison.

**Decisions.**

- *Every libhdfs3 open is recorded,* also with its default prefetch size. It asks by path at each end of file and after a failed read, so a whole list does not protect it.
- *Eviction marks the client in a Bloom filter that is never cleared.* A mark for each path would fill the filter much sooner. An expiry would make safety depend on a clock.
- *Opens that cannot be journaled stay in memory, and are journaled later.* Whole lists before finalization would have broken the prefix checksum of `distcp -append` during each upgrade.
- *Java's port stays exact.* A program that overrides the generated prefetch size could then never read a replacement. `PrefetchOverrides` keeps one piece of the old evidence for it: a stream
  renews a placeholder token with the same request. If that first stream has skipped a block, it fails once.

**Wrong guesses.**

- An expanded open first got placeholders for unreported blocks. A placeholder makes the stream ask for a later range, which the recorded open of a replacement would have granted. I found
  that while modelling the stream. An open by `PathHandle` had the same hole. Both now list such a block without locations.
- The simulator's first two failures were the model's. It replaced an entry of equal offset anywhere, whereas Hadoop keeps those before the requested position.

**Simulator.** `StreamWorkload` keeps modelled Java, libhdfs3, Go and Rust readers open through the faults, behind a `ReaderTracker`. `StreamChecker` compares each granted block's bytes with
the file's at the open, and accepts a failure only if the file has changed. The modelled streams do not contact storage nodes.

**What can still mix.** A failover while an open is only in memory: before finalization, and for libhdfs3 or an overridden prefetch size in safe mode. A libhdfs3 read that resumes at offset 0
equals a new open.

**The black box did not know the safe mode rule.** On a fresh seed (91011), a client with Hadoop's defaults got every block for a prefix during a restart, and three prefix checksums failed, which storage faults happened to
excuse. Answering such opens exactly was tried, and dropped: the simulator's check that no Java stream mixes files would then have had to exclude them. Wrong bytes are worse than a longer list, so the checker changed instead, and is
weaker in this case: shared port, offset 0, up to 10 s after a manual safe mode or any server's restart (with the storage nodes that were down at the time), and only the complete list or a failure at a block beyond the prefix. It is a cost against the previous release. Journaling opens
during safe mode would remove it, and was not tried.
