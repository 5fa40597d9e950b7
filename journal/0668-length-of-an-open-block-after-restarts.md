# The length of an open block after restarts

## Problem

An independent tester (a model) found (`datapath/open-file-read-short-after-restarts`) that a reader got 1,000 of 101,000 flushed bytes
after every member had restarted.

## Cause

The first member's length was taken. No single restarted member knows the right one: its disk can be old, or hold an unacknowledged tail.

## Fix

The server takes the second shortest replica, if every recovery must keep that many bytes (`VisibleLengths`). The shortest is wrong for an
old disk, and the longest for a tail. Hadoop's client insists on asking a node, and sends it the located block. So the server puts the
complement of its decision into that block's length, and any node returns it. Without a safe length the block gets no locations, so the
client asks again and then fails.

## Checks

Three tests of `OpenBlockLocatorTest` cover the rule, and fail without the server's query. The original reproduction no longer completes its
set-up, because flushed bytes now survive its power loss. A copy with `transfer.sync-on-flush = false` reads 101,000 bytes.

## Cost

Availability. Once every reachable member has restarted, the open fails if only one of several answers, if one is silent, or if two differ
while the third is stopped. That lasts until a member returns or the lease is recovered. It also fails if the metadata server is of an
earlier release, or cannot reach the data ports. Two old disks with equal lengths still give a short read.
