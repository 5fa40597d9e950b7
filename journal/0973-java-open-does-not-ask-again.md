# A Java open failed although the members had returned

## Problem

An independent tester (a model) found that an open which met an unknown length slept for 12 s and failed, 7 s after another client had
read the file.

## Cause

0668 assumed that the client asks again, but `DFSInputStream.openInfo` reuses its first reply.

## Fix

For a stream's open the server repeats its queries for up to 10 s. A retryable error was rejected, because the length can stay unknown
for as long as a member is down.

## Checks

`OpenBlockLocatorTest.openOfStreamWaitsUntilLengthIsKnown` covers it. Its second case failed before the wait was extended to
members that are all down, which another independent tester (a model) found missing.

## Cost

An open that fails takes 10 s longer.
