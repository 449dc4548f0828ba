# HAProxy's fallback sent calls to a paused node

**Found by** an independent test of the clients.

**Symptom.** One node was paused, and then the orderers had a short outage. Payments and feeds that began during it were still waiting
long after new payments were final again.

**Cause.** While no node is ready, HAProxy uses the backend `all_nodes`, which had no health check. A paused process still accepts connections.

**Fix.** That backend checks `/healthz` each second, and ends the calls of a node that fails twice.

**Test.** The scenario `HAProxy` requires a passed check of each ready node in that backend.
