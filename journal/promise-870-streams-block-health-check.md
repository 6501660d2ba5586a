# PROMISE-870: reconnecting event streams block the health check (open)

Found by a tester.

**Symptom.** While no coordinator answers, 600 requests for `/api/subscribe` with a password make `/healthz` of a healthy frontend time out. The manual promises
"200 while the process runs". A liveness probe would restart the frontend.

**Cause.** `RequestExecutor` admits 512 requests in order of arrival, health checks included. `SubscribeHandler.admitRole` holds its permit while the login waits for a coordinator leader.

**Test.** `reproductions/clients/reconnecting_streams_block_health_check.py`.
