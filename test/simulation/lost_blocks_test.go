package simulation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/gateway/admin"
	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/history/substitution"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/ordering/client"
	"github.com/pollard-pay/pollard/internal/platform/objectstore"
	"github.com/pollard-pay/pollard/internal/platform/rpc"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/query"
)

// awaitResult is awaitCall for a callback with a result.
func awaitResult[T any](b adminBackend, done func(T, error), start func(func(T, error))) {
	b.awaitCall(func(markDone func()) { start(func(value T, err error) { done(value, err); markDone() }) })
}

func (b adminBackend) getSubstitutionSources() substitution.Sources {
	sources := b.node.GetSubstitutionSources()
	return substitution.Sources{
		ReadIndex: b.ReadIndex, LoadGenesis: sources.LoadGenesis,
		FetchState: func(done func(*chain.State, error)) { awaitResult(b, done, sources.FetchState) },
		ListEntries: func(from block.Height, limit int, withProofs bool, done func([]client.ChainRecord, error)) {
			awaitResult(b, done, func(done func([]client.ChainRecord, error)) { sources.ListEntries(from, limit, withProofs, done) })
		},
		ListShardEntries: func(shard block.ShardID, from block.Number, limit int, done func([]block.Entry, error)) {
			awaitResult(b, done, func(done func([]block.Entry, error)) { sources.ListShardEntries(shard, from, limit, done) })
		},
		ReadBodies: func(shard block.ShardID, height block.Height, request *wire.BodiesQuery, done func([][]byte, error)) {
			awaitResult(b, done, func(done func([][]byte, error)) { sources.ReadBodies(shard, height, request, done) })
		},
	}
}

// stallUpload lets the shards order blocks that the location lacks, until the result is called.
func (s *simulation) stallUpload() (undo func()) {
	undo = s.setLocationFaults(locationFaults{isFull: true}, s.nodes...)
	s.requireFinality(s.nodes[0], s.listShards())
	s.runFor(s.DrawDuration(0, 3*time.Second))
	return undo
}

// runDiscarding runs `pollard cluster recover --discard-lost-blocks` until it has succeeded or is refused. It adds the --discard-above
// that a refusal names.
func (o operator) runDiscarding(lost *[]*machine) (response *pollardv1.RecoverClusterResponse, refusal error) {
	var discardAbove *uint64
	o.retryCall(func(ctx context.Context, backend adminBackend) (err error) {
		request := &pollardv1.RecoverClusterRequest{DiscardLostBlocks: true, DiscardAbove: discardAbove}
		for _, m := range *lost {
			request.Lost = append(request.Lost, m.name)
			if m.role == wire.RoleNode && m.node == backend.node {
				return fmt.Errorf("%s is lost", m.name)
			}
		}
		service, host := backend.newRecoveryService(), o.nodes[slices.IndexFunc(o.nodes, func(m *machine) bool { return m.node == backend.node })]
		service.Recovery.OpenLocation = func(string) (objectstore.Store, error) { return o.connectLocation(host, backend.process), nil }
		response, err = service.RecoverCluster(ctx, request)
		discardAbove = cmp.Or(parseDiscardAdvice(err), discardAbove)
		if connect.CodeOf(err) == connect.CodeFailedPrecondition && strings.Contains(err.Error(), substitution.ErrRefused.Error()) {
			refusal = err
			return nil
		} else if err == nil && response.GetWaitingFor() != "" {
			return errors.New(response.GetWaitingFor())
		} else if missing := response.GetMissingReplacements(); len(missing) > 0 {
			return fmt.Errorf("%v have no replacement", missing)
		}
		return err
	})
	for _, replacement := range response.GetReplacements() {
		callAdmin(o, (*admin.Service).RegisterProcess, replacement)
	}
	return response, refusal
}

// discardLostBlocks returns the shards that have lost blocks, or a refusal. lost may grow while it runs.
func (s *simulation) discardLostBlocks(lost *[]*machine) (losses []*pollardv1.BlockLoss, refusal error) {
	s.runOperatorTask("recovery", func(o operator) {
		var response *pollardv1.RecoverClusterResponse
		response, refusal = o.runDiscarding(lost)
		losses = response.GetLosses()
	})
	return losses, refusal
}

// endEra waits until the shards of losses have resumed. Every later answer must agree with the substitutes.
func (s *simulation) endEra(losses []*pollardv1.BlockLoss, gateway *machine) {
	s.waitUntilResolved(func() string {
		for _, loss := range losses {
			if view := gateway.node.Ordering().View(); view == nil || uint64(view.Shards[loss.GetShard()].Number) <= loss.GetLastNumber() {
				return fmt.Sprintf("shard %d has not resumed", loss.GetShard())
			}
		}
		return ""
	})
	s.recordEra()
}

func (s *simulation) recordEra() {
	era, head := endedEra{len(s.attempts), len(s.checks), map[block.Hash][]byte{}, 0}, s.openLocation()
	var height block.Height
	for raw, err := range head.ReadBlocks(context.Background(), 1, head.Height) {
		height++
		if err != nil {
			s.failf("read the location: %v", err)
		} else if body := raw.GetBody(); block.IsSubstitute(body) {
			era.substitutes[block.HashBody(body)], era.lastLostHeight = body, height
		}
	}
	for _, recorded := range location.ListSubstitutions(s.config) {
		if recorded.PlanHash == 0 || !slices.Contains(head.Substitutions, recorded) {
			s.failf("the chain records %+v, expected one of the manifest's %+v with a PlanHash", recorded, head.Substitutions)
		}
	}
	s.endedEras = append(s.endedEras, era)
}

// requireSuspension requires that the shard of loss refuses a payment, accepts a freeze, and has no balances at the loss's first height.
func (s *simulation) requireSuspension(loss *pollardv1.BlockLoss, gateway *machine) {
	shard := block.ShardID(loss.GetShard())
	payer := block.NewAccountID(shard, 1, s.shardCount)
	s.waitUntilResolved(func() string {
		attempts := s.submitBatch(gateway, []*block.Operation{
			{Kind: block.KindUnfreeze, ID: s.generator.drawID(), From: payer}, {ID: s.generator.drawID(), From: payer, To: payer + 1, Amount: 1},
		}, receipt.Options{Timeout: 10 * time.Second, Admin: true})
		s.waitForAttempts(attempts)
		if s.failure != nil || attempts[0].receipts[0].Status != receipt.StatusFinal {
			return fmt.Sprintf("shard %d orders no change of an account", shard)
		} else if actual := attempts[1].receipts[0]; actual.Status == receipt.StatusUnknown {
			return fmt.Sprintf("shard %d answers no payment", shard)
		} else if !actual.Refusal.IsTemporary() {
			s.failf("shard %d has answered a payment with %+v, expected a temporary refusal", shard, actual)
		}
		return ""
	})
	var readErr error
	s.waitUntilResolved(func() string {
		if _, isPermanent := errors.AsType[rpc.PermanentError](readErr); isPermanent {
			return ""
		}
		request := query.NewAccountsQuery(gateway.node.Ordering().View(), []block.AccountID{payer})
		gateway.node.Query(shard, block.Height(loss.GetFirstHeight()), request, query.Options{Timeout: time.Second}, func(_ *wire.ShardAnswer, err error) {
			readErr = err
			if err == nil {
				s.failf("shard %d has balances at height %d, expected none", shard, loss.GetFirstHeight())
			}
		})
		return fmt.Sprintf("a read at a lost height returns %v", readErr)
	})
}

// reopenShards then resends the recent operations, and looks all of them up.
func (s *simulation) reopenShards(losses []*pollardv1.BlockLoss, gateway *machine, recentCount int) {
	s.runOperatorTask("reopening", func(o operator) {
		for _, loss := range losses {
			callAdmin(o, (*admin.Service).ReopenShard, &pollardv1.ReopenShardRequest{Shard: loss.GetShard()})
		}
	})
	s.requireFinality(gateway, s.listShards())
	recent := s.attempts[max(recentCount-200, 0):recentCount]
	s.lookUp(gateway, recent, nil)
	for _, earlier := range recent {
		s.submitBatch(gateway, s.generator.listResent(earlier.operation), s.drawOptions())
		s.runFor(10 * time.Millisecond)
	}
}

// continueWithoutBlocks follows the destruction of lost. If the command refuses, it requires that nothing has changed, and starts them again.
func (s *simulation) continueWithoutBlocks(lost *[]*machine, restart func()) {
	recentCount := len(s.attempts)
	losses, refusal := s.discardLostBlocks(lost)
	s.observeNodes()
	if refusal != nil {
		s.requireUnchanged(refusal, *lost)
		restart()
		return
	}
	s.resumeShards(losses, slices.DeleteFunc(slices.Clone(*lost), (*machine).isRunning), recentCount)
}

// resumeShards follows the discarding. It replaces the nodes in lost before or after it reopens the shards.
func (s *simulation) resumeShards(losses []*pollardv1.BlockLoss, lost []*machine, recentCount int) {
	gateway := excludeMachines(s.nodes, lost)[0]
	s.coverage[fmt.Sprint("shards that lost blocks: ", len(losses))]++
	if s.DrawBool(0.5) || len(s.nodes)-len(lost) < s.replicaCount {
		s.replaceMachines(lost...)
	}
	s.endEra(losses, gateway)
	for _, loss := range losses {
		s.requireSuspension(loss, gateway)
	}
	s.reopenShards(losses, gateway, recentCount)
	s.replaceMachines(slices.DeleteFunc(lost, (*machine).isRunning)...)
	s.requireRecovery()
}

// requireUnchanged accepts only the documented causes.
func (s *simulation) requireUnchanged(refusal error, lost []*machine) {
	s.coverage["the lost blocks are undecidable"]++
	isLost := func(m *machine) bool { return chain.IsLost(s.config, m.name) }
	if !strings.Contains(refusal.Error(), "cannot be discarded safely") || slices.ContainsFunc(lost, isLost) {
		s.failf("the recovery returns %v with the nodes %v, expected a lost escrow or diversion and no retirement", refusal, s.config.GetNodes())
	}
}

func (s *simulation) waitForFirstUpload() {
	s.waitUntilResolved(func() string {
		if s.openLocation().Height == 0 {
			return "the location has no block"
		}
		return ""
	})
}

func runLostBlocksScenario(t *testing.T, script func(*simulation), overrides ...func(*parameters)) {
	t.Helper()
	runLossScenario(t, func(s *simulation) {
		s.waitForFirstUpload()
		script(s)
		if *printCoverage {
			s.deferCheck(func(*model) error {
				for path := range s.coverage {
					fmt.Printf("path\t1\t%s\n", path)
				}
				return nil
			})
		}
	}, append(overrides, func(p *parameters) { p.hasLocation, p.callInterval = true, 40*time.Millisecond })...)
}

func TestShardsContinueWithoutTheirLastBlocks(t *testing.T) {
	t.Parallel()
	runLostBlocksScenario(t, func(s *simulation) {
		for range drawElement(s.Scheduler, 1, 1, 2) {
			undo := func() {}
			if s.DrawBool(0.8) {
				undo = s.stallUpload()
			}
			s.observeNodes()
			lost := s.listReplicas(s.drawShard())
			restart := s.crash(lost...)
			undo()
			s.requireFinality(excludeMachines(s.nodes, lost)[0], s.listServiceableShards(lost))
			s.continueWithoutBlocks(&lost, restart)
			s.requireRecovery()
		}
		if s.DrawBool(0.5) {
			s.drawDamageBudget(false)
			s.injectFaults()
			s.requireRecovery()
		}
	})
}

func TestSurvivorThatLacksTheTipKeepsItsBlocks(t *testing.T) {
	t.Parallel()
	runLostBlocksScenario(t, func(s *simulation) {
		undo, replicas := s.stallUpload(), s.listReplicas(0)
		survivor, lost := replicas[0], replicas[1:]
		heldNumber := uint64(survivor.node.Ordering().View().Shards[0].Number)
		s.runFor(time.Second)
		// The survivor may save later bodies after a gap.
		heal := s.blockLinks([]*machine{survivor}, lost, 1, 1)
		s.requireFinality(lost[0], []block.ShardID{0})
		if s.DrawBool(0.5) {
			heal()
			heal = s.dropBodyRequests()
			s.requireFinality(lost[0], []block.ShardID{0})
		}
		restart := s.crash(lost...)
		heal()
		undo()
		if s.DrawBool(0.5) {
			s.restartMachines(survivor)
		}
		s.continueWithoutBlocks(&lost, restart)
		for _, loss := range s.config.GetBlockLosses() {
			if loss.GetShard() == 0 && loss.GetFirstNumber() <= heldNumber {
				s.failf("the loss is %v, but %s had block %d", loss, survivor.name, heldNumber)
			}
		}
	})
}

func TestSurvivorThatIsCutFromTheOrderersKeepsItsBlocks(t *testing.T) {
	t.Parallel()
	runLostBlocksScenario(t, func(s *simulation) {
		undo, replicas := s.stallUpload(), s.listReplicas(0)
		index := slices.IndexFunc(replicas, func(m *machine) bool { return m.name != m.node.Ordering().View().Shards[0].Leader })
		survivor, lost := replicas[index], slices.Delete(slices.Clone(replicas), index, index+1)
		heal := s.blockLinks([]*machine{survivor}, s.orderers, 1, 1)
		s.requireFinality(lost[0], []block.ShardID{0})
		finalNumber := uint64(lost[0].node.Ordering().View().Shards[0].Number)
		s.runFor(time.Second)
		restart := s.crash(lost...)
		undo()
		s.AfterFunc(10*time.Second, heal)
		s.continueWithoutBlocks(&lost, restart)
		for _, loss := range s.config.GetBlockLosses() {
			if loss.GetShard() == 0 && loss.GetFirstNumber() <= finalNumber {
				s.failf("the loss is %v, but %s had the body of block %d", loss, survivor.name, finalNumber)
			}
		}
	})
}

// dropBodyRequests keeps every replica from fetching the bodies that it has missed.
func (s *simulation) dropBodyRequests() (undo func()) {
	s.network.Filter = func(from wire.Peer, to string, message proto.Message) bool {
		_, isRequest := message.(*wire.BodyRequest)
		return s.observeMessage(from, to, message) && !isRequest
	}
	return func() { s.network.Filter = s.observeMessage }
}

func TestDiscardingIsRepeatedAfterACrashAtAnyStep(t *testing.T) {
	t.Parallel()
	runLostBlocksScenario(t, func(s *simulation) {
		undo, lost := s.stallUpload(), s.listReplicas(0)
		restart := s.crash(lost...)
		undo()
		remainingCount := 1 + s.Random.IntN(3)
		for _, m := range excludeMachines(s.nodes, lost) {
			m.location.interruptWrite = func(string) error {
				if s.operatorTask != "recovery" || remainingCount == 0 || s.DrawBool(0.7) {
					return nil
				}
				remainingCount--
				s.crash(m)()
				return errLocationFault
			}
		}
		s.continueWithoutBlocks(&lost, restart)
	})
}

func TestSecondLossBeforeTheShardsAreReopened(t *testing.T) {
	t.Parallel()
	runLostBlocksScenario(t, func(s *simulation) {
		undo, lost := s.stallUpload(), s.listReplicas(0)
		restart := s.crash(lost...)
		undo()
		losses, refusal := s.discardLostBlocks(&lost)
		s.observeNodes()
		if refusal != nil {
			s.requireUnchanged(refusal, lost)
			restart()
			return
		}
		// The blocks with which the shards resume may be lost too.
		undo = s.setLocationFaults(locationFaults{isFull: true}, s.nodes...)
		s.replaceMachines(lost...)
		s.endEra(losses, lost[0])
		s.observeNodes()
		lost = s.listReplicas(0)
		restart = s.crash(lost...)
		undo()
		s.continueWithoutBlocks(&lost, restart)
		s.reopenShards(losses, s.nodes[0], 0)
	})
}

func TestSecondLossBetweenTheManifestAndTheChainsRecord(t *testing.T) {
	t.Parallel()
	runLostBlocksScenario(t, func(s *simulation) {
		undo, first, second := s.stallUpload(), s.listReplicas(0), s.listReplicas(1)
		restartFirst, restartSecond, lost := s.crash(first...), func() {}, slices.Clone(first)
		undo()
		callCount := 0
		for _, m := range s.nodes {
			m.location.interruptWrite = func(name string) error {
				s.observeNodes()
				if !strings.Contains(name, "manifests/") || !chain.IsLost(s.config, first[0].name) {
					return nil
				} else {
					callCount++
					if callCount != 2 {
						return nil
					}
				}
				s.crash(m)()
				restartSecond, lost = s.crash(second...), append(lost, second...)
				s.coverage["a second loss follows the manifest"]++
				return errLocationFault
			}
		}
		recentCount := len(s.attempts)
		losses, refusal := s.discardLostBlocks(&lost)
		s.observeNodes()
		if refusal != nil && len(lost) > len(first) {
			s.requireUnchanged(refusal, second)
			restartSecond()
			lost = slices.Clone(first)
			losses, refusal = s.discardLostBlocks(&lost)
		}
		callCount = 2
		if refusal != nil {
			s.requireUnchanged(refusal, first)
			restartFirst()
			return
		}
		s.resumeShards(losses, lost, recentCount)
	}, func(p *parameters) { p.nodeCount, p.shardCount, p.areProversPinned = 9, 3, false })
}

func TestDiscardingAfterTheLossOfMostOrderers(t *testing.T) {
	t.Parallel()
	runLostBlocksScenario(t, func(s *simulation) {
		undo, nodes := s.stallUpload(), s.listReplicas(0)
		s.crash(nodes...)
		orderers := drawSubset(s.Scheduler, 3, s.orderers)
		heal := s.blockLinks(s.nodes, s.orderers, 1, 0)
		s.runFor(50 * time.Millisecond)
		s.hasOrdererLostData = true
		s.startReplacements(orderers...)
		heal()
		undo()
		lost, recentCount := slices.Concat(nodes, orderers), len(s.attempts)
		losses, refusal := s.discardLostBlocks(&lost)
		if refusal != nil {
			s.requireUnchanged(refusal, nil)
			s.budget.exceedsFaultModel = true
			return
		}
		s.resumeShards(losses, nodes, recentCount)
		s.requireNewGeneration(0, s.nodes[0])
	})
}

func TestDiscardingAfterEveryNodeIsReplaced(t *testing.T) {
	t.Parallel()
	runLostBlocksScenario(t, func(s *simulation) {
		undo := s.stallUpload()
		s.crash(s.nodes...)
		undo()
		s.startReplacements(s.nodes...)
		s.replaceMachines(s.nodes...)
		recentCount := len(s.attempts)
		losses, refusal := s.discardLostBlocks(new([]*machine))
		if refusal != nil {
			s.requireUnchanged(refusal, nil)
			s.budget.exceedsFaultModel = true
			return
		}
		s.resumeShards(losses, nil, recentCount)
	}, func(p *parameters) { p.nodeCount = 3 })
}

func TestNoBlockIsDiscardedWhileAReachableCopyMayHaveIt(t *testing.T) {
	t.Parallel()
	runLostBlocksScenario(t, func(s *simulation) {
		undo, replicas := s.stallUpload(), s.listReplicas(0)
		restart := s.crash(replicas...)
		undo()
		var lost []*machine
		s.startOperatorTask("recovery", func(o operator) { _, _ = o.runDiscarding(&lost) }) // No node is named, so it waits for them.
		s.runFor(10 * time.Second)
		// A surviving uploader may have read the last bodies before the crash.
		if s.operatorTask == "" && s.openLocation().Height < excludeMachines(s.nodes, replicas)[0].node.Ordering().View().Shards[0].Height {
			s.failf("the command has ended, expected it to wait for the replicas of shard 0")
		}
		restart()
		s.waitForOperator()
		s.observeNodes()
		if len(s.config.GetBlockLosses()) > 0 {
			s.failf("the losses are %v, expected none", s.config.GetBlockLosses())
		}
	})
}
