# A paused writer set up a block that recovery had dropped

## Problem

An independent tester (a model) suspected it, and a simulator test confirmed that the members accept the block: a writer pauses after
`addBlock`, its lease is recovered, and the members restart. HBase's log and Go call no server at a flush, so they would get acks for a
deleted block.

## Cause

A member without a replica kept its fence only in memory, and only among the last 4,096.

## Fix

Before a node answers that it lacks a fenced replica, it saves the recovery's stamp in its node state. After a restart it creates no
replica with a lower stamp. An evicted fence raises the same limit.

## Checks

`RecoveryEvidenceTest.refusesTheSetupOfADroppedBlockAfterItsMembersHaveRestarted` failed before the change. It was not run on
processes.

## Cost

One save of the node state for such an answer. A setup is also refused if its block is older than another block's recovery and the
node's restart. Java then takes another block, and Go fails.
