# When a gateway is ready

**Problem.** The gateway had no health check and no metrics, so a load balancer could test only its port.

**Rule.** `/ready` succeeds if a call through the gateway's own Hadoop client is answered within 3 s, and no queue has gone 3 s without starting a request. The endpoints are in front of the request limits, and hold no thread while they wait. All checks during an outage share one call.

| Option | Result |
| --- | --- |
| A probe of each router | Not built. It would not take the route of a request. |
| A status call on `/` | Not built. Each scrape would be a line in the audit log with `audit.reads`. The call asks for the capacity instead. |
| Unready whenever a request is queued | Not built. A burst would remove every gateway from its load balancer at once. |
| Reading a file | Not built. The gateway owns no file, and cannot write one in safe mode. |

**Limit.** A gateway that reaches the routers but no storage node is ready. Its failed transfers count as 403 or as `aborted`.

**Tests.** `HttpGatewayIT.isUnreadyWhileEveryRouterHangs`, `waitingChangesBlockNoRead` and `countsRequestsByStatus`.
