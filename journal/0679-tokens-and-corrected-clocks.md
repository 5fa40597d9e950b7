# Block tokens and corrected clocks

## Problem

An independent tester (a model) found (`clock-correction-expires-tokens`) that correcting the servers' slow clocks expired every token. The
project's own records (K38) had the opposite: a server that started with its clock ahead issued longer tokens until its restart.

## Cause

A storage node forgot a server's earlier time at once, and a server never followed a backward jump.

## Fix

A node keeps each earlier offset for one token lifetime. A server follows a backward jump after 10 minutes, by when the nodes know of it. A
node that restarts after the correction has forgotten the offset.

## Checks

`ReportTest.keepsTheTimeOfACorrectedServerClockForOneTokenLifetime` and `BlockTokensTest.stopsLengtheningTokensAfterItsClockWasCorrected`
fail without the change. The reproduction's read succeeds. An existing case of `ReportTest` relied on the offset being forgotten, and now
makes the same three checks in another order.

## Cost

None.
