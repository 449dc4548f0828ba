package orderer_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/test/knownbug"
)

// Three of five orderers run and agree, which is a majority.
func TestKnownBugThreeOrderersServeBesideADivergedAndAnAbsentOne(t *testing.T) {
	t.Parallel()
	c, wrong, correct := stopWithSkippedChange(t, 0, 1, false)
	c.startMachines(slices.Concat(correct[1:], wrong, c.nodes)...)
	err := errors.New("no node is served after 10 s")
	if c.RunUntil(10*time.Second, func() bool { return c.nodes[0].client.View() != nil }) {
		err = c.proposeBlockWithRetries()
	}
	knownbug.ExpectFailure(t, "no node is served", err)
	c.requireWaitingFor(correct[1], "the operator to choose")
	c.startMachines(correct[0])
	c.requireCorrectStateEverywhere()
}
