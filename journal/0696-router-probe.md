# `wait-healthy` and `failover` call the routers

## Problem

An independent tester (a model) found it (`operator/wait-healthy-ignores-routers`). Both succeeded with the standby's router down, and
stopping the other machine ended all service.

## Cause

They used only the admin ports.

## Fix

`RouterProbe` calls `getServiceStatus` on the client port. A mere connection would miss a hung router. The call also works with a server
that has no router.

## Checks

`OperatorCommandsIT.clusterIsNotHealthyAndFailoverIsRefusedWhileTheStandbyHasNoRouter` follows the reproduction, and fails without the probe. The original reproduction no longer shows the bug.

## Cost

Both commands must run within `access.trusted-networks`, and load Hadoop's RPC client.
