# Logging raced with the start

Found by an independent tester (a model). No release had this bug.

**Problem.** A metadata server initializes Logback on a thread of `LibraryPreloader`. Until that ends, SLF4J gives every other thread substitute loggers. Picocli's start had always
taken longer, but [2600](2600-a-restart-is-bound-by-the-disk-and-the-compilers.md) removed it. `LogLevels` then cast a substitute to Logback's logger.

| Starts with `log.levels = INFO` | 960ae5e8, before 2600 | 9b803cfb |
| --- | --- | --- |
| With `-Dlogback.configurationFile`, whose parser is slow | 10 of 10 succeeded | 10 of 10 ended with `ClassCastException` |
| With the default logging | Not run | 30 of 30 succeeded. In 3, the main thread won the race, and SLF4J warned that it had intercepted logging calls. |

**Change.** `LibraryPreloader.awaitLogging` waits for whichever thread initializes logging. The main thread calls it after it has loaded the configuration and started the checkpoint's prefetch, so those
still overlap with Logback's start. A spare process calls it before its warm-up, and the preloader before it loads Netty. `LogbackFileIT` failed before the change.
