# The load balancers failed calls to nodes that were only slow

**Found by** a review of the tests' history: the scenarios had replaced the shipped timeouts with 1 s after they failed.

**Symptom.** With every answer taking 500 ms, nginx failed each call. HAProxy sent calls to nodes that were not ready. In front of a real cluster
on saturated cores, its log showed nodes going down and up again and again, and each time a node's open calls end.

**Cause.** One timeout had to find a silent node in 200 or 250 ms, and to accept a slow one. Two lucky checks brought a node back to HAProxy.

**Options.**

| Option | Verdict |
| --- | --- |
| Timeouts of 1 s | Breaks the documented failover times |
| HAProxy ends open calls only after a long check | A paused node would hold its calls for seconds |
| End a node's calls only while another passes its checks, through a local frontend | Needs a port and a rule for each node. Not built |
| **A second tier with long checks, used while no node passes the short ones** | HAProxy has the backend `slow_nodes`, and nginx has backup servers |

A node now returns to HAProxy's first tier after 50 passed checks in a row. nginx's short check also limits its handshake to 250 ms. It had 500 ms, above the documented cost of a silent node.

**Cost.** A restarted node gets calls from HAProxy about a second later. For that second after an outage of the orderers, a silent node is left only by the long checks.
A node that becomes slow still loses its open calls once, since for 200 ms it looks like a silent one. The failover figures were not measured again.

**Test.** The scenarios `HAProxy` and `Nginx` run the shipped timeouts throughout. They require a series of calls to pass while each answer takes 500 ms and one node is not ready.

**Failed attempt.** The scenario first waited until all nodes were in the first tier, which on a busy machine they rightly never are.
