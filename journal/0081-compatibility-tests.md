# Apache HDFS as the oracle

## Problem

"Compatible with HDFS" has no specification beyond Hadoop's contract suites and HDFS's behaviour. Tests need a real HDFS,
and Spark, without their dependencies entering KeelFS's build.

## Decision

HDFS and the ecosystem jobs run in child JVMs, from jars that a parentless POM resolves on first use. A module with `provided`
dependencies was rejected on paper: it inherits KeelFS's managed Netty and protobuf versions, so it would not be Hadoop's own
class path, and every build would download Spark. HDFS 3.5.0's servers run on JDK 25, so no second JDK is needed.

The contract suites are a module of their own, because they link only with AssertJ 3.12.2.

Each test ran against HDFS first; the differential test ran HDFS against HDFS. That showed which failures were the test's:

| Test | On HDFS | Outcome |
| --- | --- | --- |
| `AbstractContractGetEnclosingRoot`, 4 tests | All fail | Left out |
| `FSMainOperationsBaseTest` | Two tests need an ordinary user, and one a superuser | Each runs as the user for whom it passes |
| Vectored reads | Pass, but ran twice, because the base class is already parameterized | 419 test runs became 373 |
| Differential `append` | One `IOException` that did not repeat, probably a short pipeline | The HDFS client does not replace nodes |

The 373 are 20 suites with 356 tests, and the multipart uploader's 17. An earlier survey of HDFS counted 402 for 20 suites,
which is 356 and the same 46 repeated vectored reads.

## What they found

| Finding | Found by | Fix |
| --- | --- | --- |
| Listings sorted names as unsigned bytes. HDFS uses signed bytes, so `été` precedes `a`. | All 8 differential seeds | Signed order |
| `setSafeMode(FORCE_EXIT)` was refused | The safe mode contract | Accepted |
| No minimum block size | Differential boundary calls | Documented |
| `keelfs fs -put` was rejected as an unknown option | First use | Options pass through |

After these fixes 80 seeds of 150 calls, and the boundary calls, showed no difference. No exception class ever differed.
Spark, htsjdk and DistCp passed at the first attempt, failovers included.
