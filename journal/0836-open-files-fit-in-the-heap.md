# Open files fit in the heap

**Found by** an independent tester (a model). 990,000 open files with long client names ended both servers with `OutOfMemoryError`
(`namespace/open-files-exhaust-heap`).

**Cause.** The leases alone take about half of a 2 GB heap, and writing or loading a checkpoint made several whole copies of them.

**Fix.** `FieldCodec` encodes the leases in pieces of 1 MiB, and wraps and finds sections without copying them. A lease stores the hash of
a user name of over 64 characters, which keeps the section below protobuf's 2 GiB. The heap may grow to 5 GB; by an estimate, all
limits together need under 4 GB. That case was not run.

**Test.** `LargeSectionTest`.

**Rerun.** No server exited, and the cluster served after the restart. `admin checkpoint` returned 1 in that run; the cause was not traced.

**Cost.** A larger maximum heap. The initial heap and the format are unchanged.
