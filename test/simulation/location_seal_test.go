package simulation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/gateway/admin"
	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/tools/restore"
)

const restoredGeneration = 7

// skipProgressChecks leaves only the checks of safety at the end of a run, for a cluster that will never pay again.
func (s *simulation) skipProgressChecks() { s.budget.exceedsFaultModel, s.hasLocation = true, false }

// handLocationOver writes what a restore writes once its data is durable.
func (s *simulation) handLocationOver() {
	head := s.openLocation()
	if _, err := head.HandOver(context.Background(), location.RestoredCluster{
		Generation: restoredGeneration, Predecessors: []block.Generation{0}, Attempt: "attempt", Height: head.Height, Snapshot: s.config.GetHistory().GetSnapshot(),
	}); err != nil {
		s.failf("hand the location over: %v", err)
	}
}

// hasSeenSeal reports whether the view of the node nodeName has a seal, after which no resend can succeed.
func (s *simulation) hasSeenSeal(nodeName string) bool {
	return slices.ContainsFunc(s.nodes, func(m *machine) bool {
		return m.name == nodeName && m.node != nil && m.node.Ordering().View() != nil && chain.IsSealed(m.node.Ordering().View().Config)
	})
}

// waitForSeal returns the height of the first view that has a seal.
func (s *simulation) waitForSeal() (height block.Height) {
	s.runUntil(progressTimeout, func() bool {
		for _, m := range s.nodes {
			if m.node != nil && m.node.Ordering().View() != nil && chain.IsSealed(m.node.Ordering().View().Config) {
				height = m.node.Ordering().View().Height
				return true
			}
		}
		return false
	})
	s.observeNodes()
	if !chain.IsSealed(s.config) {
		s.failf("the chain is not sealed%s", s.describeCluster())
	}
	return height
}

// requireHeight requires that the chain has height after duration.
func (s *simulation) requireHeight(height block.Height, duration time.Duration) {
	s.runFor(duration)
	if s.observeNodes() != height {
		s.failf("the chain has height %d, expected it to stay at %d", s.observeNodes(), height)
	}
}

func TestRestoreAfterASealAmidFaultsHasEveryFinalBlock(t *testing.T) {
	t.Parallel()
	for offset := range (*seedCount + 3) / 4 {
		s := newSimulation(*firstSeed+offset, getLogOutput(), func(p *parameters) { p.hasLocation = true })
		if err := s.run(func() {
			s.startClients()
			s.requireRecovery()
			s.AfterFunc(s.DrawDuration(0, 4*time.Second), func() { s.sealChain() })
			s.drawDamageBudget(false)
			s.injectFaults()
			s.waitUntilResolved(func() string {
				s.sealChain()
				if s.openLocation().SealLocation == "" {
					return "the location has no seal"
				}
				return ""
			})
			s.requireHeight(s.openLocation().Height, 10*time.Second)
			s.waitUntilResolved(func() string {
				if uint64(s.observeNodes()) > s.config.GetHistory().GetVerifiedHeight() {
					return "the last blocks have not been read back"
				}
				return ""
			})
			head := s.openLocation()
			firstErr, secondErr := s.restoreCluster(restore.Options{Head: head}), s.restoreCluster(restore.Options{Head: head})
			if firstErr != nil || !strings.Contains(fmt.Sprint(secondErr), "has already replaced generation 0") {
				s.failf("two restores have the errors %v and %v, expected only the first to succeed", firstErr, secondErr)
			}
			s.skipProgressChecks()
		}); err != nil {
			t.Errorf("seed %d: %v", *firstSeed+offset, err)
		}
	}
}

// sealChain does nothing if the chain is sealed, or while the operator has another task.
func (s *simulation) sealChain() {
	s.observeNodes()
	if !chain.IsSealed(s.config) {
		s.startOperatorTask("seal", func(o operator) { callAdmin(o, (*admin.Service).SealChain, new(pollardv1.SealChainRequest)) })
	}
}

func TestOrderersRefuseTheRunsOfNodesThatHaveNotSeenTheSeal(t *testing.T) {
	t.Parallel()
	runLocationScenario(t, func(s *simulation) {
		isSealProposed, areRunsLost, lateRunCount := false, true, 0
		s.network.Filter = func(from wire.Peer, to string, message proto.Message) bool {
			proposal, _ := message.(*wire.Proposal)
			_, isUpdate := message.(*wire.StreamUpdate)
			isRun := proposal.GetCommand().GetRun() != nil
			isSealProposed = isSealProposed || chain.IsSealed(proposal.GetCommand().GetConfigChange().GetConfig())
			if isRun && !areRunsLost {
				lateRunCount++
			}
			return s.observeMessage(from, to, message) && (!isRun || !areRunsLost) && (!isUpdate || !isSealProposed)
		}
		s.runFor(time.Second)
		height := s.observeNodes()
		s.sealChain()
		s.runUntil(progressTimeout, func() bool { return isSealProposed })
		s.runFor(500 * time.Millisecond)
		areRunsLost = false
		s.runUntil(progressTimeout, func() bool { return lateRunCount > 0 })
		s.runFor(500 * time.Millisecond)
		s.network.Filter = s.observeMessage
		s.waitForSeal()
		s.requireHeight(height, time.Minute)
		if lateRunCount == 0 {
			s.failf("no run was sent after the seal")
		}
		for _, report := range s.collectReports() {
			if report.GetProblem() != "" {
				s.failf("a replica of the sealed chain reports %q", report.GetProblem())
			}
		}
		s.skipProgressChecks()
	}, func(p *parameters) { p.localRetention = time.Hour })
}

func TestReplacedClusterSealsItselfAndOrdersNothingAfterAStartOrPause(t *testing.T) {
	t.Parallel()
	for name, interrupt := range map[string]func(*simulation, ...*machine) func(){"start": (*simulation).crash, "pause": (*simulation).pause} {
		t.Run(name, func(t *testing.T) {
			runLocationScenario(t, func(s *simulation) {
				s.waitForColdHeight(1)
				// Without the orderers no proposal is in flight, and the leaders have proven blocks when they return.
				reconnect := s.isolate(s.orderers...)
				s.runFor(2 * time.Second)
				resume := interrupt(s, s.nodes...)
				reconnect()
				s.runFor(20 * time.Second)
				s.handLocationOver()
				height, manifestCount := s.observeNodes(), len(s.listManifestNames())
				resume()
				sealedHeight := s.waitForSeal()
				s.requireHeight(sealedHeight, 10*time.Second)
				if s.config.GetSeal().GetSuccessorGeneration() != restoredGeneration {
					s.failf("the seal is %v, expected it to name generation %d", s.config.GetSeal(), restoredGeneration)
				}
				if head := s.openLocation(); sealedHeight != height || head.Number != location.GetFirstManifestNumber(restoredGeneration) || len(s.listManifestNames()) > manifestCount+1 {
					s.failf("the chain went from height %d to %d, and the location to manifest %d", height, sealedHeight, head.Number)
				}
				s.skipProgressChecks()
			})
		})
	}
}

// Only a false assertion by the operator leads here. See journal/seal.md.
func TestReplacedClusterSealsItselfOnceItReadsItsLocationAgain(t *testing.T) {
	t.Parallel()
	runLocationScenario(t, func(s *simulation) {
		s.waitForColdHeight(1)
		undo := s.setLocationFaults(locationFaults{isDown: true}, s.nodes...)
		s.handLocationOver()
		s.runFor(10 * time.Second)
		s.requireRecovery()
		undo()
		undoTime := s.Now()
		if height := s.waitForSeal(); s.Now()-undoTime > 2*time.Second {
			s.failf("the seal has taken %v", s.Now()-undoTime)
		} else {
			s.requireHeight(height, 10*time.Second)
		}
		s.skipProgressChecks()
	})
}

func TestLocationThatMayBelongToAnotherHistorySuspendsProposalsUntilItIsResolved(t *testing.T) {
	t.Parallel()
	amendHead := func(change func(*location.Manifest)) func(*simulation) (string, error) {
		return func(s *simulation) (string, error) {
			head := s.openLocation()
			_, err := head.Amend(context.Background(), change)
			return location.FormatManifestName(head.Number + 1), err
		}
	}
	diverge := func(heightOffset int) func(*simulation) (string, error) {
		return amendHead(func(next *location.Manifest) {
			next.Height, next.ChainHash = block.Height(int(next.Height)+heightOffset), strings.Repeat("0", len(next.ChainHash))
		})
	}
	for name, writeObject := range map[string]func(*simulation) (name string, _ error){
		"damaged successor": func(s *simulation) (string, error) {
			return location.FormatSuccessorName(0), s.location.WriteObject(context.Background(), location.FormatSuccessorName(0), nil)
		},
		"lost successor": func(s *simulation) (string, error) {
			s.handLocationOver()
			s.location.DeleteObject(location.FormatSuccessorName(0))
			return location.FormatManifestName(location.GetFirstManifestNumber(restoredGeneration)), nil
		},
		"location ahead": diverge(5), "same height": diverge(0), "cluster ahead": diverge(-1),
	} {
		t.Run(name, func(t *testing.T) {
			runLocationScenario(t, func(s *simulation) {
				s.waitForIdleLocation()
				restart := s.crash(s.nodes...)
				objectName, err := writeObject(s)
				height, manifestCount := s.observeNodes(), len(s.listManifestNames())
				restart()
				s.areClientsStopped = false
				s.startClients()
				s.requireHeight(height, 10*time.Second)
				// An outage resolves nothing.
				undo := s.setLocationFaults(locationFaults{isDown: true}, s.nodes...)
				s.requireHeight(height, 10*time.Second)
				undo()
				if cause := s.nodes[0].node.GetSuspensionCause(); err != nil || cause == nil || chain.IsSealed(s.config) || len(s.listManifestNames()) != manifestCount {
					s.failf("the cause is %v and the seal %v, with error %v, expected a suspension without a seal or an upload", cause, s.config.GetSeal(), err)
				}
				s.location.DeleteObject(objectName)
				s.requireRecovery()
			}, func(p *parameters) { p.localRetention = time.Hour })
		})
	}
}

func (s *simulation) activateVersion5() {
	s.waitUntilResolved(func() string {
		s.observeNodes()
		if chain.GetActiveVersion(s.config) >= version.V5 {
			return ""
		}
		change := &wire.ConfigChange{PreviousVersion: s.config.GetVersion(), Config: proto.CloneOf(s.config)}
		change.Config.ActiveVersion = version.V5
		s.nodes[0].node.Ordering().Propose(&wire.Command{Command: &wire.Command_ConfigChange{ConfigChange: change}}, func(error) {})
		return "version 5 is not active"
	})
}

func TestUploadMovesToItsOwnPrefixAtTheUpgrade(t *testing.T) {
	t.Parallel()
	runVersion4Scenario(t, func(s *simulation) {
		s.waitForColdHeight(1)
		if names := s.location.ListNames("generations/"); len(names) > 0 {
			s.failf("version 4 has written %q", names)
		}
		undo := s.interruptLocationWrites()
		s.activateVersion5()
		s.runFor(10 * time.Second)
		undo()
		s.requireRecovery()
		s.waitForColdHeight(s.observeNodes())
		last, err := location.OpenManifest(context.Background(), s.location, uint64(len(s.location.ListNames("manifests/numbered/"))))
		if err != nil || last.ContinuesSharedPrefix() || s.config.GetHistory().GetVerifiedManifest() < location.GetFirstManifestNumber(0) {
			s.failf("the last shared manifest is %+v with error %v, and the history %v", last, err, s.config.GetHistory())
		}
	})
}

func TestRestoreFencesAClusterInVersion4(t *testing.T) {
	t.Parallel()
	runVersion4Scenario(t, func(s *simulation) {
		s.waitForIdleLocation()
		resume := s.pause(s.nodes...)
		s.handLocationOver()
		resume()
		s.waitForHistory("fencing", (*wire.HistoryConfig).GetIsFenced)
		s.hasLocation = false
	})
}

func TestTakeoverThatRacesWithTheUpgradeSuspendsProposals(t *testing.T) {
	t.Parallel()
	runVersion4Scenario(t, func(s *simulation) {
		s.waitForIdleLocation()
		undo := s.setLocationFaults(locationFaults{isDown: true}, s.nodes...)
		taken, err := takeOver(s.openLocation())
		s.activateVersion5()
		undo()
		s.runFor(3 * time.Second)
		s.areClientsStopped = false
		s.startClients()
		s.requireHeight(s.observeNodes(), 10*time.Second)
		if cause := s.nodes[0].node.GetSuspensionCause(); err != nil || !errors.Is(cause, location.ErrReplaced) || s.openLocation().Number != taken.Number {
			s.failf("the cause is %v at manifest %d, with error %v, expected a suspension and no upload", cause, s.openLocation().Number, err)
		}
		s.skipProgressChecks()
	})
}
