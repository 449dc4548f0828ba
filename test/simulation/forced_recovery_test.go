package simulation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/gateway/admin"
	"github.com/pollard-pay/pollard/internal/gateway/backend"
	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/ordering/forcedrecovery"
	"github.com/pollard-pay/pollard/internal/platform/objectstore"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// maxResumeTime is the promised time from the start of the command to a final payment on every shard.
const maxResumeTime = 10 * time.Second

// recoveryOptions apply to each runRecovery.
type recoveryOptions struct {
	// recoveryFlags, if set, has the request's fields other than Lost.
	recoveryFlags *pollardv1.RecoverClusterRequest
	// recoveryLocation, if set, is what the coordinator finds at the location's path.
	recoveryLocation objectstore.Store
}

func (m *machine) buildRecoveryHost() forcedrecovery.Host {
	registration, _ := proto.Marshal(&pollardv1.RegisterProcessRequest{ // It has only valid strings.
		Role: string(m.role), Name: m.name, Address: unusedAddress, Endpoint: "http://" + unusedAddress, EnrollmentId: m.enrollmentID,
	})
	return forcedrecovery.Host{
		GetIdentity: func() (string, []byte) { return m.enrollmentID, registration },
		RefusePeers: func(record *wire.Retirements) { m.retirements = record },
	}
}

// refuseRetiredPeers stands in for the transport's check of certificates.
func (s *simulation) refuseRetiredPeers(m *machine, handle wire.Handler) wire.Handler {
	return func(from wire.Peer, message proto.Message) bool {
		for _, retired := range m.retirements.GetEnrollments() {
			isRetired := func(sender *machine) bool { return sender.name == from.Name && sender.enrollmentID == retired.GetId() }
			if retired.GetName() == from.Name && slices.ContainsFunc(s.listMachines(), isRetired) {
				s.coverage["refused a retired process"]++
				return true
			}
		}
		return handle(from, message)
	}
}

func (b adminBackend) newRecoveryService() *admin.Service {
	service := admin.NewService(b, b, b.logger)
	service.Sleep = func(duration time.Duration) {
		if !b.sleep(duration) || b.process.IsStopped() {
			b.cancel()
		}
	}
	service.Recovery = admin.RecoveryBackend{
		ChainID: b.chainID, GetKnownConfig: b.genesis.GetConfig, DrawRandom: b.Random.Uint64, Sources: b.getSubstitutionSources(),
		OpenLocation: func(string) (objectstore.Store, error) { return b.location, nil },
		RunRound: func(round forcedrecovery.Round, done func(forcedrecovery.Replies)) {
			b.awaitCall(func(markDone func()) {
				b.node.RunRecoveryRound(round, func(replies forcedrecovery.Replies) { done(replies); markDone() })
			})
		},
	}
	return service
}

func (s *simulation) startRecovery(lost []*machine, handleRefusal func(error) bool) {
	s.startOperatorTask("recovery", func(o operator) { o.runRecovery(lost, handleRefusal) })
}

// runRecovery runs the steps of `pollard cluster recover` through the surviving nodes and the replacements. It passes a refusal to handleRefusal,
// which reports whether to repeat the command.
func (o operator) runRecovery(lost []*machine, handleRefusal func(error) bool) {
	request := proto.CloneOf(cmp.Or(o.recoveryFlags, new(pollardv1.RecoverClusterRequest)))
	for _, m := range lost {
		request.Lost = append(request.Lost, m.name)
	}
	var response *pollardv1.RecoverClusterResponse
	o.retryCall(func(ctx context.Context, backend adminBackend) (err error) {
		if slices.ContainsFunc(lost, func(m *machine) bool { return m.node == backend.node && m.enrollmentID == "" }) {
			return fmt.Errorf("%s is lost", backend.node.Name())
		}
		service := backend.newRecoveryService()
		if o.recoveryLocation != nil {
			service.Recovery.OpenLocation = func(string) (objectstore.Store, error) { return o.recoveryLocation, nil }
		}
		response, err = service.RecoverCluster(ctx, request)
		if code := connect.CodeOf(err); (code == connect.CodeFailedPrecondition || code == connect.CodeInvalidArgument) && !handleRefusal(err) {
			return nil
		} else if missing := response.GetMissingReplacements(); len(missing) > 0 {
			return fmt.Errorf("%v have no replacement", missing)
		} else if response.GetWaitingFor() != "" {
			return errors.New(response.GetWaitingFor())
		}
		return err
	})
	for _, replacement := range response.GetReplacements() {
		callAdmin(o, (*admin.Service).RegisterProcess, replacement)
	}
}

func (s *simulation) waitForOperator() { s.waitUntilResolved(func() string { return s.operatorTask }) }

func (s *simulation) recoverCluster(lost ...*machine) {
	s.startRecovery(lost, func(refusal error) bool {
		s.failf("the recovery is refused: %v", refusal)
		return false
	})
	s.waitForOperator()
}

// recoverAcceptingLoss repeats the command with the --discard-above that a refusal names.
func (s *simulation) recoverAcceptingLoss(lost ...*machine) {
	var refusal error
	s.startRecovery(lost, func(err error) bool {
		refusal = err
		return false
	})
	s.waitForOperator()
	if refusal == nil {
		return
	}
	height := parseDiscardAdvice(refusal)
	if height == nil {
		s.failf("the recovery is refused: %v", refusal)
	}
	s.recoveryFlags = &pollardv1.RecoverClusterRequest{DiscardAbove: height}
	s.recoverCluster(lost...)
	s.recoveryFlags = nil
}

// parseDiscardAdvice returns the value of --discard-above that refusal names, or nil.
func parseDiscardAdvice(refusal error) *uint64 {
	_, advice, _ := strings.Cut(fmt.Sprint(refusal), "--discard-above ")
	height, err := strconv.ParseUint(advice, 10, 64)
	if err != nil {
		return nil
	}
	return &height
}

// requireRefusal also requires that no process has retired another.
func (s *simulation) requireRefusal(expected string, lost ...*machine) {
	var actual error
	s.startRecovery(lost, func(refusal error) bool {
		actual = refusal
		return false
	})
	s.waitForOperator()
	s.observeNodes()
	hasRetired := func(m *machine) bool {
		return len(m.retirements.GetEnrollments()) > 0 || chain.IsLost(s.config, m.name)
	}
	if !strings.Contains(fmt.Sprint(actual), expected) || slices.ContainsFunc(s.listMachines(), hasRetired) {
		s.failf("the recovery returns %v, expected %q and no retirement", actual, expected)
	}
}

// startReplacements gives the machines empty disks and new certificates.
func (s *simulation) startReplacements(machines ...*machine) {
	s.crash(machines...)
	for _, m := range machines {
		m.disk, m.enrollmentID, m.outageCount = s.NewDisk(), s.drawEnrollmentID(), 0
		s.startProcess(m)
	}
}

func (s *simulation) replaceMachines(machines ...*machine) {
	s.runOperatorTask("replacement", func(o operator) {
		for _, m := range machines {
			s.startReplacements(m)
			request := &pollardv1.RegisterProcessRequest{Replace: true}
			_, registration := m.buildRecoveryHost().GetIdentity()
			_ = proto.UnmarshalOptions{Merge: true}.Unmarshal(registration, request) // It was just encoded.
			callAdmin(o, (*admin.Service).RegisterProcess, request)
		}
	})
}

// requireOrderingStopped waits for longer than any recovery of the orderers takes.
func (s *simulation) requireOrderingStopped() {
	s.runFor(time.Second)
	height := s.observeNodes()
	s.runFor(4 * time.Second)
	if s.observeNodes() != height {
		s.failf("the chain has continued from height %d to %d, expected it to wait for the lost processes", height, s.observeNodes())
	}
}

// requireNewGeneration requires it in the chain, in every epoch and, as the successor of the previous one, in the location.
func (s *simulation) requireNewGeneration(previous block.Generation, gateway *machine) {
	view := gateway.node.Ordering().View()
	if s.failure != nil {
		return
	}
	if view.Generation() <= previous || slices.ContainsFunc(view.Shards, func(tip chain.ShardStatus) bool { return tip.Epoch.Generation() != view.Generation() }) {
		s.failf("the chain has generation %d and the shards %+v, expected one above %d in every epoch", view.Generation(), view.Shards, previous)
	}
	s.waitUntilResolved(func() string {
		last, err := location.FindLastSuccessor(context.Background(), s.location, s.chainID.String(), previous)
		if s.hasLocation && last != view.Generation() {
			return fmt.Sprintf("the location's successor of generation %d is %d (%v), expected %d", previous, last, err, view.Generation())
		}
		return ""
	})
}

// drawRegion returns two orderers and a node.
func (s *simulation) drawRegion() []*machine {
	return append(drawSubset(s.Scheduler, 2, s.orderers), drawElement(s.Scheduler, s.nodes...))
}

func (s *simulation) restartMachines(machines ...*machine) {
	s.crash(machines...)()
	s.runFor(200 * time.Millisecond)
}

func TestRecoveryAfterTheLossOfARegionAndARestart(t *testing.T) {
	t.Parallel()
	for name, listRestarted := range map[string]func(s *simulation, orderers, nodes []*machine) []*machine{
		"of an orderer": func(s *simulation, orderers, _ []*machine) []*machine { return drawSubset(s.Scheduler, 1, orderers) },
		"of everything": func(_ *simulation, orderers, nodes []*machine) []*machine { return slices.Concat(orderers, nodes) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runLossScenario(t, func(s *simulation) {
				region := s.drawRegion()
				orderers, nodes := excludeMachines(s.orderers, region), excludeMachines(s.nodes, region)
				heal := s.isolate(region...)
				s.requireFinality(nodes[0], s.listShards())
				s.restartMachines(listRestarted(s, orderers, nodes)...)
				s.requireOrderingStopped()
				s.runFor(drawElement(s.Scheduler, 0, 0, 40*time.Second)) // The timeouts and backoffs grow meanwhile.

				startTime := s.Now()
				s.recoverCluster(region...)
				s.requireFinality(nodes[0], s.listShards())
				if s.Now()-startTime > maxResumeTime {
					s.failf("payments resumed after %v, expected at most %v", s.Now()-startTime, maxResumeTime)
				}
				s.requireNewGeneration(0, nodes[0])

				// The region was only cut off. No later recovery waits for it, and it gets no block.
				heal()
				height := region[2].node.Ordering().View().Height
				s.restartMachines(orderers[0])
				s.requireFinality(nodes[0], s.listShards())
				if actual := region[2].node.Ordering().View().Height; actual != height || s.coverage["refused a retired process"] == 0 {
					s.failf("the retired node has gone from height %d to %d, expected its messages to be refused", height, actual)
				}
				s.replaceMachines(region...)
			})
		})
	}
}

// loseOrderingMajority kills three orderers once the other two have their entries, and restarts a node.
func (s *simulation) loseOrderingMajority() (lost []*machine) {
	lost = drawSubset(s.Scheduler, 3, s.orderers)
	s.hasOrdererLostData = true
	heal := s.blockLinks(s.nodes, s.orderers, 1, 0)
	s.runFor(50 * time.Millisecond)
	s.crash(lost...)
	heal()
	s.restartMachines(drawElement(s.Scheduler, s.nodes...))
	return lost
}

func TestRecoveryAfterTheLossOfThreeOrderersAndARestartOfANode(t *testing.T) {
	t.Parallel()
	runLossScenario(t, func(s *simulation) {
		// The second loss may include the replacements of the first.
		for range 2 {
			s.observeNodes()
			previous, lost := (&chain.View{Config: s.config}).Generation(), s.loseOrderingMajority()
			if s.DrawBool(0.5) {
				s.startReplacements(lost...)
				s.requireOrderingStopped()
			} else {
				for index, m := range lost {
					s.AfterFunc(time.Duration(index+1)*2*time.Second, func() { s.startReplacements(m) })
				}
			}
			s.recoverCluster(lost...)
			s.requireRecovery()
			s.requireNewGeneration(previous, s.nodes[0])
			s.observeNodes()
			if slices.ContainsFunc(lost, func(m *machine) bool { return chain.GetEnrollmentID(s.config, m.name) != m.enrollmentID }) {
				s.failf("the orderers are %v, expected the replacements to be registered", s.config.GetOrderers())
			}
		}
	})
}

func TestRecoveryThatIsInterruptedAtAnyStepCanBeRepeated(t *testing.T) {
	t.Parallel()
	runLossScenario(t, func(s *simulation) {
		region := s.drawRegion()
		s.crash(region...)
		survivors := excludeMachines(slices.Concat(s.orderers, s.nodes), region)
		s.requireFinality(survivors[len(survivors)-1], s.listShards())
		s.restartMachines(survivors[0])
		remainingCount := 4
		s.network.Filter = func(from wire.Peer, to string, message proto.Message) bool {
			if request, isRequest := message.(*wire.ForcedRecoveryRequest); isRequest && request.GetStep() >= wire.ForcedRecoveryRequest_STEP_FENCE &&
				remainingCount > 0 && s.DrawBool(0.15) {
				remainingCount--
				s.AfterFunc(s.DrawDuration(0, 20*time.Millisecond), func() { s.crash(drawSubset(s.Scheduler, 1+s.Random.IntN(3), survivors)...)() })
			}
			return s.observeMessage(from, to, message)
		}
		s.network.DuplicateProbability, s.network.DelayProbability, s.network.MaxDelay = 0.1, 0.02, 3*time.Second
		s.startRecovery(region, func(refusal error) bool { return strings.Contains(refusal.Error(), "no answer from") })
		s.waitForOperator()
		s.network.DuplicateProbability, s.network.DelayProbability = 0, 0
		// A restart that follows the command, before its entry has reached a node, needs it again.
		s.runFor(time.Second)
		remainingCount = 0
		s.recoverCluster(region...)
		s.requireFinality(survivors[len(survivors)-1], s.listShards())
		s.requireNewGeneration(0, survivors[len(survivors)-1])
		s.replaceMachines(region...)
	})
}

func TestConcurrentRecoveriesEnd(t *testing.T) {
	t.Parallel()
	runLossScenario(t, func(s *simulation) {
		lost := s.loseOrderingMajority()
		s.startReplacements(lost...)
		s.network.DuplicateProbability, s.network.DelayProbability, s.network.MaxDelay = 0.1, 0.1, 100*time.Millisecond
		// A command that follows the other's registrations finds that the names answer.
		isRepeated := func(refusal error) bool { return strings.Contains(refusal.Error(), "no answer from") }
		s.runOperatorTask("two recoveries", func(o operator) {
			isOtherRunning := true
			stopOther := s.startOperator(func(other operator) { other.runRecovery(lost, isRepeated) }, func() { isOtherRunning = false })
			defer stopOther()
			o.runRecovery(lost, isRepeated)
			for isOtherRunning && o.sleep(100*time.Millisecond) {
			}
		})
		s.network.DuplicateProbability, s.network.DelayProbability = 0, 0
		s.requireRecovery()
		s.requireNewGeneration(0, s.nodes[0])
		s.observeNodes()
		if slices.ContainsFunc(lost, func(m *machine) bool {
			return chain.IsLost(s.config, m.name) || chain.GetEnrollmentID(s.config, m.name) != m.enrollmentID
		}) {
			s.failf("the orderers are %v, expected the replacements to be registered", s.config.GetOrderers())
		}
	})
}

func TestRecoveryOmitsUncommittedAccountsThatALostMajorityMayHaveIssuedAgain(t *testing.T) {
	t.Parallel()
	runLossScenario(t, func(s *simulation) {
		leader, creator := s.findOrderingLeader(), s.nodes[0]
		lost := drawSubset(s.Scheduler, 3, excludeMachines(s.orderers, []*machine{leader}))
		s.hasOrdererLostData = true
		s.crash(lost...)
		// The leader still appends, but commits nothing.
		view := creator.node.Ordering().View()
		claim := &wire.EpochClaim{Shard: 0, PreviousEpoch: uint64(view.Shards[0].Epoch), Leader: view.Shards[0].Leader, Incarnation: 2}
		creator.node.Ordering().Propose(&wire.Command{Command: &wire.Command_EpochClaim{EpochClaim: claim}}, func(error) {})
		s.runFor(2 * time.Second)
		s.crash(creator)
		s.startReplacements(lost...)
		var appended *wire.ForcedRecoveryRequest
		s.network.Filter = func(from wire.Peer, to string, message proto.Message) bool {
			if request, isRequest := message.(*wire.ForcedRecoveryRequest); isRequest && request.GetStep() == wire.ForcedRecoveryRequest_STEP_APPEND {
				appended = request
			}
			return s.observeMessage(from, to, message)
		}
		s.recoverAcceptingLoss(append(lost, creator)...)
		if !appended.GetKeptPosition().IsBefore(appended.GetLastPosition()) {
			s.failf("the recovery has appended with {%v}, expected it to omit the uncommitted claim", appended)
		}
		s.replaceMachines(creator)
	})
}

// runUncommittedBlockScenario loses three orderers and a node, and lets the leader append a block with operations, which it cannot commit.
// script gets the last committed height.
func runUncommittedBlockScenario(t *testing.T, newOperations func(*simulation) []*block.Operation, script func(s *simulation, lost []*machine, height block.Height)) {
	t.Helper()
	runScenario(t, func(s *simulation, shardLeader, _ *machine) {
		s.runFor(2 * time.Second)
		height, lost := s.observeNodes(), drawSubset(s.Scheduler, 3, excludeMachines(s.orderers, []*machine{s.findOrderingLeader()}))
		s.hasOrdererLostData = true
		s.network.Filter = func(from wire.Peer, to string, message proto.Message) bool {
			if proposal, _ := message.(*wire.Proposal); proposal.GetCommand().GetRun() != nil && lost[0].isRunning() {
				s.crash(lost...)
			}
			return s.observeMessage(from, to, message)
		}
		s.submitBatch(shardLeader, newOperations(s), receipt.Options{Timeout: 5 * time.Second, Admin: true})
		s.runFor(3 * time.Second)
		s.network.Filter = s.observeMessage
		s.startReplacements(lost...)
		s.crash(shardLeader)
		script(s, append(lost, shardLeader), height)
		s.replaceMachines(shardLeader)
	}, func(p *parameters) { p.nodeCount, p.replicaCount, p.proofTime = 3, 3, 200*time.Millisecond })
}

func TestRecoveryOmitsABlockOfTheSurvivingLogOnlyWithConsent(t *testing.T) {
	t.Parallel()
	runUncommittedBlockScenario(t, func(s *simulation) []*block.Operation {
		return []*block.Operation{{Kind: block.KindCreateAccount, ID: block.OperationID{1}, Details: new(block.Details)}}
	}, func(s *simulation, lost []*machine, height block.Height) {
		s.requireRefusal(fmt.Sprintf("heights %d to %[1]d, blocks", height+1), lost...)
		s.recoveryFlags = &pollardv1.RecoverClusterRequest{DiscardAbove: new(uint64(height))}
		s.recoverCluster(lost...)
	})
}

func TestHeightOfAKeptUncommittedBlockIsNotConfirmed(t *testing.T) {
	t.Parallel()
	runUncommittedBlockScenario(t, func(s *simulation) []*block.Operation { return s.newTransfer(1, 5) }, func(s *simulation, lost []*machine, height block.Height) {
		s.recoverCluster(lost...)
		s.observeNodes()
		ledger := &backend.Ledger{Chain: excludeMachines(s.nodes, lost)[0].node.Ordering()}
		committedErr := ledger.CheckGeneration(t.Context(), new(uint32(0)), uint64(height))
		keptErr := ledger.CheckGeneration(t.Context(), new(uint32(0)), uint64(height+1))
		if !ledger.Chain.View().SharesHeight(0, height+1) || committedErr != nil || connect.CodeOf(keptErr) != connect.CodeFailedPrecondition {
			s.failf("under %v, heights %d and %d of generation 0 give %v and %v, expected the second to be kept, but refused",
				s.config.GetGenerations(), height, height+1, committedErr, keptErr)
		}
	})
}

func TestRecoveryIsRefused(t *testing.T) {
	t.Parallel()
	for name, script := range map[string]func(s *simulation){
		"if a named process answers only another survivor": func(s *simulation) {
			defer s.crash(s.orderers[:2]...)()
			defer s.blockLinks(s.orderers[2:3], s.nodes, 1, 1)()
			s.requireRefusal("orderer-3 answers", s.orderers[:3]...)
		},
		"for an unknown name": func(s *simulation) { s.requireRefusal(`"prover-1" is not an orderer or a node`, s.provers[0]) },
		"if another process is silent": func(s *simulation) {
			defer s.crash(s.orderers[0], s.orderers[1], s.orderers[2], s.nodes[1])()
			s.requireRefusal("no answer from orderer-3, node-2", s.orderers[:2]...)
		},
		"if a replacement is not named": func(s *simulation) {
			restart := s.crash(s.orderers[:3]...)
			s.startReplacements(s.nodes[0])
			s.requireRefusal("node-1 is a replacement", s.orderers[:3]...)
			restart()
			s.replaceMachines(s.nodes[0])
		},
		"if a node has seen more than the logs": func(s *simulation) {
			heal := s.isolate(s.orderers[3:]...)
			s.requireFinality(s.nodes[0], s.listShards())
			defer s.crash(s.orderers[:3]...)()
			heal()
			s.requireRefusal("is final, but the longest surviving log", s.orderers[:3]...)
		},
		"if a node has relayed a final receipt that the logs lack": func(s *simulation) {
			leader, shardLeader := s.findOrderingLeader(), s.nodes[0].node.Ordering().View().Shards[0].Leader
			lostNode := s.nodes[slices.IndexFunc(s.nodes, func(m *machine) bool { return m.name == shardLeader })]
			lost := append(drawSubset(s.Scheduler, 2, excludeMachines(s.orderers, []*machine{leader})), leader, lostNode)
			survivors := excludeMachines(slices.Concat(s.orderers, s.nodes), lost)
			heal := s.blockLinks(lost[:3], survivors, 1, 1)
			payment, answer := s.waitForReceipt(lostNode, s.newTransfer(1, 5))
			var answers []receipt.Receipt
			s.lookUp(survivors[len(survivors)-1], []*attempt{payment}, func(found []receipt.Receipt) { answers = found })
			s.runUntil(time.Minute, func() bool { return answers != nil })
			if err := errors.Join(checkFinal(answer), checkFinal(answers[0])); err != nil {
				s.failf("the receipts of the lost node and of a survivor: %v", err)
			}
			defer s.crash(lost...)()
			heal()
			s.requireRefusal("has passed on a final receipt", lost...)
			s.restartMachines(survivors[len(survivors)-1])
			s.requireRefusal("has passed on a final receipt", lost...)
		},
		"if the location has seen more than the survivors": func(s *simulation) {
			defer s.crash(s.orderers[0], s.orderers[1], s.nodes[0])()
			s.restartMachines(s.orderers[2])
			name := fmt.Sprintf("backlog/0000000/%020d", s.observeNodes()+1000)
			defer s.location.DeleteObject(name)
			_ = s.location.WriteObject(context.Background(), name, nil) // Without hooks, no request fails.
			s.requireRefusal("the history location knows of final blocks", s.orderers[0], s.orderers[1], s.nodes[0])
		},
		"if only the named nodes have a final block": func(s *simulation) {
			replicas := s.listReplicas(0)
			defer s.setLocationFaults(locationFaults{isFull: true}, s.nodes...)()
			heal := s.isolate(replicas[0])
			s.requireFinality(replicas[1], []block.ShardID{0})
			defer s.crash(replicas[1:]...)()
			heal()
			s.runFor(3 * time.Second)
			s.requireRefusal("the surviving copies of shard 0 end at block", replicas[1:]...)
			defer s.crash(replicas[0])()
			s.requireRefusal("no answer from "+replicas[0].name, replicas[1:]...)
		},
		"if only the named nodes have a final block, and every survivor has restarted without a leader": func(s *simulation) {
			replicas := s.listReplicas(0)
			defer s.setLocationFaults(locationFaults{isFull: true}, s.nodes...)()
			heal := s.isolate(replicas[0])
			s.requireFinality(replicas[1], []block.ShardID{0})
			lost := slices.Concat(replicas[1:], s.orderers[:2])
			defer s.crash(lost...)()
			s.runFor(time.Second)
			s.restartMachines(excludeMachines(slices.Concat(s.orderers, s.nodes), lost)...)
			heal()
			s.requireRefusal("the surviving copies of shard 0 end at block", lost...)

			// The substitutes would need the location.
			s.recoveryFlags, s.recoveryLocation = &pollardv1.RecoverClusterRequest{DiscardLostBlocks: true, WaiveLocationCheck: true}, newSharedLocation().location
			s.requireRefusal("check that the history location is mounted on every node, or repair it", lost...)
		},
		"if the location is empty": func(s *simulation) {
			defer s.crash(s.orderers[0], s.orderers[1], s.nodes[0])()
			s.restartMachines(s.orderers[2])
			s.recoveryLocation = newSharedLocation().location
			s.requireRefusal("--waive-location-check", s.orderers[0], s.orderers[1], s.nodes[0])
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *simulation, _, _ *machine) { script(s) }, func(p *parameters) {
				p.nodeCount, p.replicaCount, p.hasLocation, p.localRetention = 6, 3, true, time.Hour
			})
		})
	}
}

func TestRecoveryThroughAReplacementRegistersTheOtherOne(t *testing.T) {
	t.Parallel()
	runLossScenario(t, func(s *simulation) {
		lost, _ := s.loseMajority()
		s.startReplacements(lost...)
		defer s.blockLinks(lost[:1], lost[1:], 1, 1)() // Neither knows the other's address.
		s.runFor(time.Second)
		s.runOperatorTask("recovery", func(o operator) {
			ctx, cancel := context.WithCancel(context.Background())
			defer cancel()
			service := adminBackend{o, lost[0].node, lost[0].process, cancel}.newRecoveryService()
			response, err := service.RecoverCluster(ctx, &pollardv1.RecoverClusterRequest{Lost: []string{lost[0].name, lost[1].name}})
			if len(response.GetReplacements()) != len(lost) {
				s.failf("the recovery returns {%v} and %v, expected both replacements", response, err)
			}
			for _, replacement := range response.GetReplacements() {
				callAdmin(o, (*admin.Service).RegisterProcess, replacement)
			}
		})
	})
}

func TestOneCommandRepairsAShardThatHasLostItsMajority(t *testing.T) {
	t.Parallel()
	runLossScenario(t, func(s *simulation) {
		s.setDeadNodeTimeout(0)
		if s.DrawBool(0.5) {
			s.interruptMove()
		}
		lost, _ := s.loseMajority()
		s.recoverCluster(lost...)
		s.waitUntilEmptied(lost...)
		gateway := excludeMachines(s.nodes, lost)[0]
		s.requireFinality(gateway, s.listShards())
		if gateway.node.Ordering().View().Generation() != 0 {
			s.failf("the chain has generation %d, expected 0 since it had a leader", gateway.node.Ordering().View().Generation())
		}
		s.replaceMachines(lost...)
	}, func(p *parameters) {
		if p.timeOrderedIDShare == 0 {
			p.nodeCount, p.replicaCount = 9, 5
		}
	})
}
