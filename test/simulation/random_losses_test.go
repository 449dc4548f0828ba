package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/simulator"
)

// lossRounds are the faults that only the operator ends. Each strikes at a random moment among the ordinary faults, and its
// command runs among further ones.
var lossRounds = []struct {
	name string
	run  func(*simulation)
}{
	{"loss of a region", func(s *simulation) { s.runRecoveryRound(s.drawRegion()) }},
	{"loss of three orderers", func(s *simulation) { s.runRecoveryRound(drawSubset(s.Scheduler, 3, s.orderers)) }},
	{"loss of a shard's majority", func(s *simulation) { s.runRecoveryRound(drawSubset(s.Scheduler, 2, s.listReplicas(0))) }},
	{"loss of a shard's last blocks", (*simulation).runDiscardingRound},
}

// listTransientFaults omits those that destroy data, which a loss leaves no budget for, and those that need the operator.
func listTransientFaults() []fault {
	return slices.DeleteFunc(slices.Clone(faults), func(candidate fault) bool {
		return strings.Contains(candidate.name, "damage") ||
			slices.Contains([]string{"proof time change", "limit rules change", "key revocation", "archiving", "replica move"}, candidate.name)
	})
}

// crashAmidFaults returns once lost are down, and every other fault has ended.
func (s *simulation) crashAmidFaults(lost []*machine) (restart func()) {
	heal := func() {}
	if s.DrawBool(0.4) {
		// Only the lost processes then get the newest entries or bodies.
		for _, group := range [][]*machine{s.orderers, s.listReplicas(0)} {
			if survivors := excludeMachines(group, lost); len(survivors) < chain.ComputeMajority(len(group)) {
				heal = s.blockLinks(survivors, excludeMachines(s.listMachines(), survivors), 1, 1)
				break
			}
		}
	}
	// A round of faults lasts at least that long.
	s.AfterFunc(s.DrawDuration(0, 4*time.Second), func() {
		restart = s.crash(lost...)
		heal()
	})
	s.injectFaultsFrom(listTransientFaults(), nil)
	s.runFor(time.Second)
	if restart == nil {
		return func() {} // The run has failed.
	}
	return restart
}

// runRecoveryRound requires that the command either keeps every exposed block, or refuses so that lost can return.
func (s *simulation) runRecoveryRound(lost []*machine) {
	restart := s.crashAmidFaults(lost)
	type identity struct {
		disk         *simulator.Disk
		enrollmentID string
	}
	replaced := map[*machine]identity{}
	if len(excludeMachines(s.orderers, lost)) < chain.ComputeMajority(ordererCount) {
		for _, m := range lost {
			replaced[m] = identity{m.disk, m.enrollmentID}
		}
		s.hasOrdererLostData = true
		s.startReplacements(lost...)
	}

	var refusal error
	areFaultsActive := true
	handleRefusal := func(err error) bool {
		if areFaultsActive || strings.Contains(err.Error(), "no answer from") {
			return true
		}
		refusal = err
		return false
	}
	s.startRecovery(lost, handleRefusal)
	s.injectFaultsFrom(listTransientFaults(), nil)
	s.runFor(5 * time.Second)
	areFaultsActive = false
	s.waitForOperator()
	if refusal == nil && len(replaced) == 0 {
		// A restart that follows the command, before its entry has reached a node, needs it again.
		s.startRecovery(lost, handleRefusal)
		s.waitForOperator()
	}

	switch {
	case refusal == nil && len(replaced) == 0:
		s.coverage["recovery: resumed"]++
		s.replaceMachines(lost...)
	case refusal == nil:
		s.coverage["recovery: resumed with replacements"]++
	case !strings.Contains(refusal.Error(), "bring back a lost process"):
		s.failf("the recovery is refused: %v", refusal)
	case len(replaced) == 0:
		s.coverage["recovery: refused"]++
		restart()
	default:
		s.coverage["recovery: refused with replacements"]++
		restart = s.crash(lost...)
		for _, m := range lost {
			m.disk, m.enrollmentID = replaced[m].disk, replaced[m].enrollmentID
		}
		restart()
	}
}

func (s *simulation) runDiscardingRound() {
	undo, lost := s.stallUpload(), s.listReplicas(s.drawShard())
	restart := s.crashAmidFaults(lost)
	undo()
	var response *pollardv1.RecoverClusterResponse
	var refusal error
	recentCount := len(s.attempts)
	s.startOperatorTask("recovery", func(o operator) { response, refusal = o.runDiscarding(&lost) })
	s.injectFaultsFrom(listTransientFaults(), nil)
	s.waitForOperator()
	if refusal == nil {
		// As in runRecoveryRound.
		s.runFor(5 * time.Second)
		s.runOperatorTask("recovery", func(o operator) { response, refusal = o.runDiscarding(&lost) })
	}
	s.observeNodes()
	switch {
	case refusal == nil:
		s.resumeShards(response.GetLosses(), lost, recentCount)
	case strings.Contains(refusal.Error(), "has already retired"):
		// Only a restore helps after a forced recovery.
		s.requireUnchanged(refusal, nil)
		s.budget.exceedsFaultModel = true
	default:
		s.requireUnchanged(refusal, lost)
		restart()
	}
}

// runSealRound requires that the chain ends, and that the location gets all of it.
func (s *simulation) runSealRound() {
	s.AfterFunc(s.DrawDuration(0, 4*time.Second), s.sealChain)
	s.injectFaultsFrom(listTransientFaults(), faultsOfLocation)
	s.waitUntilResolved(func() string {
		if s.openLocation().SealLocation == "" {
			return "the location has no seal"
		}
		return ""
	})
	s.requireHeight(s.openLocation().Height, 5*time.Second)
	s.skipProgressChecks()
}

func (s *simulation) runRandomLosses() {
	s.startClients()
	s.requireRecovery()
	s.waitForFirstUpload()
	for remaining := drawElement(s.Scheduler, 1, 1, 2); remaining > 0 && s.failure == nil; remaining-- {
		round := drawElement(s.Scheduler, lossRounds...)
		s.logger.Info("fault: " + round.name)
		s.observeNodes()
		round.run(s)
		if s.budget.exceedsFaultModel {
			return
		}
		s.requireRecovery()
	}
	if s.DrawBool(0.3) {
		s.logger.Info("fault: seal")
		s.runSealRound()
	}
}

func TestSeedsWithLosses(t *testing.T) {
	t.Parallel()
	for offset := range *seedCount {
		seed := *firstSeed + offset
		s := newSimulation(seed, getLogOutput(), func(p *parameters) {
			p.nodeCount, p.replicaCount, p.hasLocation, p.callInterval = 6, 3, true, max(p.callInterval, 100*time.Millisecond)
		})
		if err := s.run(s.runRandomLosses); err != nil {
			t.Errorf("seed %d: %v\nreplay: go test ./test/simulation -run %s -seed %[1]d -seeds 1 -log", seed, err, t.Name())
		}
		for path := range s.coverage {
			if *printCoverage {
				fmt.Printf("path\t1\t%s\n", path)
			}
		}
	}
}
