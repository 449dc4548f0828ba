package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/cluster/discovery"
	"github.com/pollard-pay/pollard/internal/cluster/pki"
	"github.com/pollard-pay/pollard/internal/cluster/placement"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const maxStepCount = 500

func hasSwapped(current *wire.Placement) bool { return current.GetSwapVersion() != 0 }

func addNode(t *testing.T, service *Service, node *wire.NodeConfig) {
	_, err := service.RegisterProcess(t.Context(), &pollardv1.RegisterProcessRequest{
		Role: "node", Name: node.GetName(), Zone: node.GetZone(), Address: node.GetAddress(), Endpoint: node.GetEndpoint(), EnrollmentId: pki.GenerateEnrollmentID(),
	})
	requireNoError(t, err)
}

func runSteps(step func() (*pollardv1.StepResponse, error)) error {
	for stepCount := 0; ; stepCount++ {
		progress, err := step()
		if err != nil || progress.GetDone() {
			return err
		} else if stepCount == maxStepCount {
			return fmt.Errorf("progress after %d steps is %v, expected done", stepCount, progress)
		}
	}
}

func repeatUntilDone(t *testing.T, step func() (*pollardv1.StepResponse, error)) {
	requireNoError(t, runSteps(step))
}

func removeNode(t *testing.T, m *model, service *Service, name string) {
	repeatUntilDone(t, func() (*pollardv1.StepResponse, error) {
		return service.RemoveNode(t.Context(), &pollardv1.RemoveNodeRequest{Node: name})
	})
	if chain.FindNode(m.view.Config, name) != nil {
		t.Errorf("%s is still in the configuration", name)
	}
	if progress, err := service.RemoveNode(t.Context(), &pollardv1.RemoveNodeRequest{Node: name}); err != nil || !progress.GetDone() {
		t.Errorf("a repeated removal of %s returns %v, %v, expected done", name, progress, err)
	}
	_, err := service.RegisterProcess(t.Context(), &pollardv1.RegisterProcessRequest{Role: "node", Name: name, Address: "new:1", Endpoint: "https://new:2"})
	if err == nil || !chain.IsRemoved(m.view.Config, name) {
		t.Errorf("registering %s without enrollmentId returns %v, expected its certificates to stay revoked", name, err)
	}
}

func TestMovesKeepAMajorityOfCopiesAndConverge(t *testing.T) {
	for seed := range uint64(3) {
		for _, layout := range []struct{ nodeCount, zoneCount, replicaCount int }{{3, 0, 3}, {7, 0, 3}, {6, 3, 3}, {8, 4, 3}, {6, 3, 5}} {
			t.Run(fmt.Sprintf("seed=%d,layout=%v", seed, layout), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					m, service := newModel(t, seed, layout.nodeCount, layout.zoneCount, layout.replicaCount)
					for index := range 3 {
						addNode(t, service, newModelNode(layout.nodeCount+index, layout.zoneCount))
					}
					repeatUntilDone(t, func() (*pollardv1.StepResponse, error) { return service.Rebalance(t.Context(), nil) })
					var loads []int
					for _, node := range m.view.Config.GetNodes() {
						loads = append(loads, len(chain.ListHostedShards(m.view.Config, node.GetName())))
					}
					if slices.Max(loads)-slices.Min(loads) > 1 {
						t.Errorf("replica counts are %v, expected them to differ by at most 1", loads)
					}

					// As many nodes are dead as a shard tolerates.
					m.isDead["node-1"], m.isDead["node-2"] = true, layout.replicaCount == 5
					_, err := service.SetDraining(t.Context(), &pollardv1.SetDrainingRequest{Node: "node-2", Draining: true})
					requireNoError(t, err)
					removeNode(t, m, service, "node-1")
					removeNode(t, m, service, "node-2")
				})
			})
		}
	}
}

func TestLeaderLeavesAfterTheOtherDrainingReplicas(t *testing.T) {
	for name, test := range map[string]struct {
		dead, drained []string
		activeVersion uint32
	}{
		"dead majority":                 {[]string{"node-1", "node-2"}, []string{"node-2"}, version.Max},
		"dead majority without repairs": {[]string{"node-1", "node-2"}, []string{"node-2"}, version.V4},
		"drained followers":             {nil, []string{"node-2", "node-3"}, version.Max},
	} {
		for _, hasEarlierMoves := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ",hasEarlierMoves=", hasEarlierMoves), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					m, service := newModel(t, 1, 3, 3, 3)
					m.view.Config.ActiveVersion = test.activeVersion
					for _, node := range test.dead {
						m.isDead[node] = true
					}
					for index := range 3 {
						addNode(t, service, newModelNode(3+index, 3))
					}
					if placements := m.view.Config.GetPlacements(); hasEarlierMoves {
						shard := slices.IndexFunc(m.view.Shards, func(tip chain.ShardStatus) bool { return tip.Leader == "node-1" })
						placements[shard] = &wire.Placement{
							Replicas: append(removeElement(placements[shard].GetReplicas(), "node-1"), "node-1"), Learners: []string{"node-4"}, Outgoing: "node-1",
						}
					}
					for _, node := range test.drained {
						chain.FindNode(m.view.Config, node).Draining = true
					}
					removeNode(t, m, service, "node-1")
				})
			})
		}
	}
}

func TestShardThatLosesItsMajorityAfterASwapIsRepaired(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, service := newModel(t, 1, 3, 0, 3)
		for index := range 3 {
			addNode(t, service, newModelNode(3+index, 0))
		}
		// The removal of node-3 swaps other nodes in, and then waits for the dead node-2.
		m.isDead["node-2"] = true
		err := runSteps(func() (*pollardv1.StepResponse, error) {
			return service.RemoveNode(t.Context(), &pollardv1.RemoveNodeRequest{Node: "node-3"})
		})
		if !slices.ContainsFunc(m.view.Config.GetPlacements(), hasSwapped) {
			t.Fatalf("the first removal returns %v and leaves no move in phase 2", err)
		}
		m.isDead["node-1"] = true
		for _, node := range []string{"node-1", "node-2"} {
			requireNoError(t, getError(service.SetDraining(t.Context(), &pollardv1.SetDrainingRequest{Node: node, Draining: true})))
		}
		removeNode(t, m, service, "node-2")
	})
}

func TestOneSurvivingReplicaOfFiveIsEnough(t *testing.T) {
	for seed := range uint64(10) {
		synctest.Test(t, func(t *testing.T) {
			m, service := newModel(t, seed, 5, 0, 5)
			for range 20 {
				m.advanceTime()
			}
			for index := range 4 {
				dead := newModelNode(index, 0).GetName()
				m.isDead[dead], chain.FindNode(m.view.Config, dead).Draining = true, true
				addNode(t, service, newModelNode(5+index, 0))
			}
			removeNode(t, m, service, "node-1")
		})
	}
}

func TestRemovingANodeThatNeverStartedCancelsItsMoves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, service := newModel(t, 1, 3, 0, 3)
		m.isDead["node-4"] = true
		addNode(t, service, newModelNode(3, 0))
		for stepCount := range 5 {
			progress, err := service.Rebalance(t.Context(), nil)
			requireNoError(t, err)
			if stepCount > 0 && len(progress.GetWaitingFor()) != placement.MaxCopiesPerNode {
				t.Fatalf("progress is %v, expected %d moves that wait for node-4", progress, placement.MaxCopiesPerNode)
			}
		}
		removeNode(t, m, service, "node-4")
	})
}

// followerModel makes each follower report the version of its own view, as a real one does.
type followerModel struct {
	*model
	// staleVersions has the last configuration version of each node that cannot reach the orderers.
	staleVersions map[string]uint64
}

func (m followerModel) GetReplicaReports(timeout time.Duration, done func([]*wire.ReplicaReport)) {
	m.model.GetReplicaReports(timeout, func(reports []*wire.ReplicaReport) {
		for _, report := range reports {
			if version, isStale := m.staleVersions[report.GetNode()]; isStale {
				report.ConfigVersion = version
			} else if !report.GetLeading() {
				report.ConfigVersion = m.view.Config.GetVersion()
			}
		}
		done(reports)
	})
}

func TestRepeatedAttemptObservesARestartedMoveAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, service := newModel(t, 1, 3, 0, 3)
		addNode(t, service, newModelNode(3, 0))
		requireNoError(t, getError(service.changeConfig(t.Context(), "start moves", func(config *wire.Config) error {
			return getError(placement.PlanMoves(config, m.view.Shards))
		})))
		staleVersions := map[string]uint64{}
		service.node = followerModel{m, staleVersions}
		var last cachedSurvey
		hasSwap := func() bool {
			config := proto.CloneOf(m.view.Config)
			requireNoError(t, getError(service.stepRebalance(t.Context(), config, &last)))
			return slices.ContainsFunc(config.GetPlacements(), hasSwapped)
		}
		repeatUntilDone(t, func() (*pollardv1.StepResponse, error) {
			last = cachedSurvey{}
			return &pollardv1.StepResponse{Done: hasSwap()}, nil
		})

		// Other calls cancel the moves and start them again. node-4 applies neither change.
		staleVersions["node-4"] = m.view.Config.GetVersion()
		moving, cancelled := m.view.Config.GetPlacements(), proto.CloneOf(m.view.Config).GetPlacements()
		for _, current := range cancelled {
			current.Learners, current.Outgoing = nil, ""
		}
		for _, placements := range [][]*wire.Placement{cancelled, moving} {
			requireNoError(t, getError(service.changeConfig(t.Context(), "set placements", func(config *wire.Config) error {
				config.Placements = placements
				return nil
			})))
		}
		if hasSwap() {
			t.Error("node-4 became a replica, expected it to stay a learner until it has applied the cancellation")
		}
	})
}

func TestMoveWaitsForANodeWithAnOldConfiguration(t *testing.T) {
	for phase, isInPhase := range map[string]func(*wire.Placement) bool{
		"swap": func(current *wire.Placement) bool { return placement.IsMoving(current) && !hasSwapped(current) },
		"drop": hasSwapped,
	} {
		t.Run(phase, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				m, service := newModel(t, 1, 3, 0, 3)
				addNode(t, service, newModelNode(3, 0))
				step := func() (*pollardv1.StepResponse, error) {
					return service.RemoveNode(t.Context(), &pollardv1.RemoveNodeRequest{Node: "node-1"})
				}
				shard := -1
				repeatUntilDone(t, func() (*pollardv1.StepResponse, error) {
					_, err := step()
					shard = slices.IndexFunc(m.view.Config.GetPlacements(), isInPhase)
					return &pollardv1.StepResponse{Done: shard >= 0}, err
				})
				expected := m.view.Config.GetPlacements()[shard]
				staleVersions := map[string]uint64{"node-4": cmp.Or(expected.GetSwapVersion(), m.view.Config.GetVersion()) - 1}
				service.node = followerModel{m, staleVersions}
				for range 50 {
					requireNoError(t, getError(step()))
				}
				if actual := m.view.Config.GetPlacements()[shard]; !proto.Equal(actual, expected) {
					t.Fatalf("the placement of shard %d is %v, expected %v while node-4 has an old configuration", shard, actual, expected)
				}
				clear(staleVersions)
				removeNode(t, m, service, "node-1")
			})
		})
	}
}

// uploadingModel changes the configuration during each poll of the processes, as an upload with a short retention
// does while a dead process makes the polls slow.
type uploadingModel struct{ *model }

func (m uploadingModel) incrementVersion() {
	m.view = m.view.Clone()
	m.view.Config = proto.CloneOf(m.view.Config)
	m.view.Config.Version++
	m.changes.RecordConfig(m.view.Config)
}

func (m uploadingModel) SurveyProcesses(context.Context, []string) map[string]discovery.Process {
	m.incrementVersion()
	return nil
}

func (m uploadingModel) GetReplicaReports(timeout time.Duration, done func([]*wire.ReplicaReport)) {
	m.incrementVersion()
	followerModel{model: m.model}.GetReplicaReports(timeout, done)
}

func (m uploadingModel) Propose(command *wire.Command, done func(error)) {
	if command.GetConfigChange().GetPreviousVersion() != m.view.Config.GetVersion() {
		done(chain.ErrConflict)
	} else {
		m.model.Propose(command, done)
	}
}

func TestDeadProcessesAreReplacedWhileTheUploadChangesTheConfiguration(t *testing.T) {
	for seed := range uint64(5) {
		synctest.Test(t, func(t *testing.T) {
			m, _ := newModel(t, seed, 4, 0, 3)
			m.isDead["node-1"] = true
			m.view.Config.Orderers[0].Address = "old:1"
			service := NewService(uploadingModel{m}, uploadingModel{m}, nil)
			service.Changes = &m.changes
			removeNode(t, m, service, "node-1")
			replacement := &pollardv1.RegisterProcessRequest{Role: "orderer", Name: "orderer-1", Address: "new:1", Replace: true, EnrollmentId: pki.GenerateEnrollmentID()}
			requireNoError(t, getError(service.RegisterProcess(t.Context(), replacement)))
		})
	}
}
