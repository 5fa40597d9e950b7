# The JVM's AOT cache

## Problem

A metadata server with an empty namespace took 1.1 s from process start to a replayed log. Nearly all of it was loading,
verifying and linking classes: protobuf, Netty, Hadoop's generated messages, picocli and Logback.

## Options

- `-XX:+AutoCreateSharedArchive` writes its archive at an orderly exit. Our servers are only ever killed.
- Training during the Maven build would add half a minute to every build, and the cache is valid only for the exact JDK
  of the machine that runs it, so it cannot ship in the release archive.
- Training in the background at the first start would need a writable installation and a second cluster on a production
  machine, unasked.
- An explicit `keelfs train`, once after installing (chosen). The launcher uses the cache if it is there.

## Measurement

Empty namespace, three alternating restarts each, on a loaded 32-vCPU machine.

| | Log replayed after | CPU time in the first 6 s |
| --- | --- | --- |
| Without | 1.11–1.18 s | 4.5–4.8 s |
| With | 0.56–0.88 s | 2.5–2.8 s |
