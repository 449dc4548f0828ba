// Package admission decides which calls and operations a node takes, so that no token can slow another's
// payments and no mix of calls exceeds the node's memory.
//
// Policy makes the decisions. It performs no I/O and reads no clock. A Call applies them to one API call, and
// reaches the handlers through their context. journal/api-admission.md has the measurements.
//
// # Memory
//
// Each open call, its request's bytes and its elements are charged to its token's share of the node's budget (memory.go),
// by the estimates in limits.go. Bytes are counted as they arrive, and elements before they are decoded. Each Class leaves
// a part of the budget free for those of higher priority. If a batch of splits is too large for a small node, one such call
// at a time may exceed the budget, by up to 64 MiB.
//
// # CPU time
//
// The load shedder bounds standing queues by their delay (load_shedder.go). A queue that empties by itself, as after a stall,
// refuses nothing (saturation.go). Once one has stayed long for a second, the shedder refuses the new calls of the heaviest tokens, which are
// those that get at least half as much as any other. Reads go first, at a wait of 8 ms in the socket or 3 ms for a core.
// Operations follow at 250 ms or 6 ms, and then keep the socket's wait at 25 ms.
// A minimum rate of each is
// still admitted. That can exceed what the cluster serves, so a busy node also times the calls that it has admitted, and
// keeps only as many open as finish in time: see package congestion. The minimum rate of operations also falls while the
// sockets hold a backlog of calls that their callers cancel.
//
// Beside another paying token, a token may submit twice its average rate plus an allowance (surge_limiter.go). The
// allowance shrinks while goroutines wait for cores or blocks for provers, and otherwise grows, so a step in load that fits
// the cluster is admitted at once.
//
// A refusal costs CPU time too. If a token's refusals, invalid requests and resends of final operations take over an eighth
// of the cores, or a third if it is alone, their answers are delayed. History reads, feeds and exports run in a few slots
// (slots.go).
package admission
