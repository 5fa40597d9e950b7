# A fenced stream without a block took its successor's

## Problem

An independent tester (a model) found that such a stream got its successor's block from `addBlock` and abandoned it, while the
successor's `hsync` succeeded (`writers/fenced-stream-abandons-successor-block`).

## Cause

Its `addBlock`, `fsync` and `complete` had the same arguments as the successor's, so its `addBlock` passed for a repeat.

## Fix

The file id is the only argument that the server chooses. From feature version 3 on, `append` returns a stream id in its place,
the lease stores it, and calls with another id are refused.

Before finalization, and for Go 2.3, which sends no file id, the streams stay indistinguishable. There the server no longer
recognizes a repeat of `addBlock` by its arguments for Java and Go, which keep their call ids. So only one stream gets a block,
and the other fails before any byte is acknowledged. The fenced one can be the winner. Rust and unknown clients need that
recognition, so they are protected only from version 3 on.

Refusing the append was rejected: `recoverLease` and `append` from one client is how logs reopen a file.

## Checks

Five cases of `FencedStreamTest` fail with the checks disabled. `isRefusedWithNeitherABlockNorAFileId` is expected to fail, and
shows what remains. The reproduction passes.

## Cost

A version 3 field in the append record and the lease. `getFileId()` of an appending stream differs from the file's id.
