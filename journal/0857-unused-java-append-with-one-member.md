# An unused Java append needed two members for a read

## Problem

An independent tester (a model) found that closed bytes were unreadable with one of two holders stopped, after `maintenance wait`
had succeeded. 0648 had caused it.

## Cause

Its rule applied to every writer, although Java commits a new stamp before its first byte.

## Fix

The server applies the rule only to other writers. So does the simulator's reader.

## Checks

`OpenBlockLocatorTest.readsUnusedJavaAppendFromOneMember` failed before the change. The reproduction passes.

## Cost

None. For Go and Rust the read still fails, and `maintenance wait` does not foresee that. `readsUnusedGoAppendFromOneMember` is
expected to fail. Undoing 0648 would bring back a short read.
