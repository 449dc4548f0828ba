// Package faults injects faults into real processes while package history records and checks what clients
// see. It needs Linux, and no privileges.
//
//	go test ./test/faults                      # the quick scenarios
//	go test ./test/faults -all -timeout 60m    # all scenarios and the planted bugs
//
// With -artifacts, a failed scenario keeps its record and the processes' logs.
//
// With -run TestScenarios/RandomFaults, -seed and -rounds draw other schedules. -prover-stall lengthens the stall of all
// provers. -reserved-cores, which CI passes, and -idle-machine add stricter checks: see journal/loosened-tests.md.
//
// Every rule of package history applies in every scenario. These rules and scenarios target the promises of
// docs/guarantees.md:
//
//	P1  finality, evidence           KillAll, KillDuringRecovery, AdoptSingleCopy, SealAmidFaults, and all with
//	                                 Disk, Lost or Discard in the name
//	P2  balance, chain               IsolateLeaders, OldDiskOfLastOrderer
//	P3  supply, balance, execution   DelayAndCloseConnections, KillAllReplicasOfShard
//	P4  acceptance, real-time,       PauseLeaders, DelayDeposedLeader, OfferDroppedBlocks, AdoptAfterFaults,
//	    linearizability              LoseReplies, LoseForwardReply, AskStaleLeaders
//	P5  finality, refusal            KillOrderingMajority, IsolateEachOrderer, PauseProvers
//	P6  backlog                      SlowProver, PauseProvers, PausePinnedProvers
//	P7  balance, supply              KillEachRole, KillAll
//	P8  chain, finality, balance     KillEachRole, PauseLeaders, BlockLeadersOneWay
//
// planted_bugs_linux_test.go checks the suite itself. It builds the binary with each of its bugs, through go build
// -overlay, and requires one run of a scenario to fail.
package faults
