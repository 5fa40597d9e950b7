# The wait at a placeholder

**Problem.** An independent tester (a model) checked the waits of [1570](1570-spark-skips-a-file.md) on real processes, with a file whose second block was unreported.

- A stream with a generated configuration waited 10 minutes at the placeholder. The previous release waited about 105 minutes, twice.
- A client whose pings exhaust its 12,000 retries within those 10 minutes ended with `RetriableException`, after which Spark skips the file. With a ping interval of 2 ms and
  sleeps of 1 ms that took 79 s, and 73 s on the previous release.

**Rule.** That request waits for 105 minutes, and every wait ends at the client's 11,500th retry. The same client now ends with `BlockMissingException`, after 166 s.

That time fits four waits: one at the placeholder and three in repeated opens. Hadoop's source agrees: in the read's second attempt the placeholders are already dead nodes. So
1570's two renewals are one, and its totals of 268 s and 23 minutes should be 218 s and 13 minutes. The latter is now 108 minutes, still below the previous 210.

**Rejected.** Ten minutes for each of the 12 repeated opens. No request identifies a stream, so an open that needs only reported blocks could wait as long.

**Cost.** A client that lowers the generated retry limits to between 1,200 and 11,500 now ends with the retryable error at a placeholder, as in the previous release.

**Not fixed.** A client with Hadoop's HA defaults waits 218 s instead of 330 s, because its calls equal those of a client that retries nothing. A generated configuration with
an overridden prefetch size gets no placeholders on Java's port. With Hadoop's default prefetch size and stream retries it failed after 20 s, and on the previous release it still waited after 280 s.

**Not tested.** The unscaled waits on real processes. All totals in minutes, and 218 s, are computed.
