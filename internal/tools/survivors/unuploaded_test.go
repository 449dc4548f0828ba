package survivors_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/pollard-pay/pollard/internal/history/liveness"
	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/tools/restore"
)

func (r *remains) openHead() *location.Head {
	head, err := location.Open(r.Context(), r.objects)
	requireNoError(r, err)
	return head
}

func TestLocationKnowsOfTheBacklogThatItLacks(t *testing.T) {
	t.Parallel()
	r := newRemains(t)
	r.writeLocation(20)
	_, err := r.openHead().RecordBacklog(t.Context(), 9, 90) // Another generation's note has no effect.
	requireNoError(t, err)
	r.restoreNewest().requireChain(t, r.chain.Blocks[:20])

	for _, height := range []block.Height{30, 35} {
		if noted, err := r.openHead().RecordBacklog(t.Context(), 0, height); err != nil || noted != 30 {
			t.Fatalf("the note of height %d gives %d and error %v, expected the first one to stand", height, noted, err)
		}
	}
	r.restoreNewest().requireFailure(t, "up to at least height 30, according to memory", "--from-data-dir", "--discard-above 20")
	if result := r.restoreDiscarding(20); result.err != nil || !slices.Equal(result.missingHeights, listHeights(21, 30)) {
		t.Errorf("the missing heights are %v with error %v, expected 21 to 30", result.missingHeights, result.err)
	}
	r.writeNode("node-1", allShards, r.chain.Blocks, nil)
	r.restoreNewest("node-1").requireChain(t, r.chain.Blocks)
}

func TestDirectoriesOfAReplacedGenerationCannotHideTheBacklogOfItsSuccessor(t *testing.T) {
	t.Parallel()
	r := newRemains(t)
	r.writeLocation(20)
	r.writeNode("node-1", allShards, r.chain.Blocks, nil)
	head, err := r.openHead().HandOver(t.Context(), location.RestoredCluster{Generation: 7, Predecessors: []block.Generation{0}, Height: 25})
	requireNoError(t, err)
	options := restore.Options{HeightRule: restore.NewestHeight, ReplacedGeneration: new(block.Generation(7))}
	// Generation 7 has not uploaded the blocks that it took from data directories, and has no block of its own.
	r.runRestore(options).requireFailure(t, "up to at least height 25", "--discard-above 20")
	r.runRestore(options, "node-1").requireChain(t, r.chain.Blocks)

	_, err = head.RecordBacklog(t.Context(), 7, 30)
	requireNoError(t, err)
	r.runRestore(options, "node-1").requireFailure(t, "generation 7 has since ordered blocks up to height 30")
}

func TestNodeThatAnswersWithLaterBlocksStopsTheRestore(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		progress liveness.Progress
		expected string
	}{
		{liveness.Progress{Height: new(block.Height(21))}, "has seen final blocks up to height 21"},
		{liveness.Progress{}, "may have later blocks"},
		{liveness.Progress{Height: new(block.Height(20))}, ""},
		{liveness.Progress{Height: new(block.Height(21)), Generation: block.ReadOnlyGeneration}, ""},
	} {
		r := newRemains(t)
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			liveness.WriteState(writer, request, r.chain.ChainID.String(), func(context.Context) liveness.State { return liveness.State{Progress: &test.progress} })
		}))
		t.Cleanup(server.Close)
		r.writeLocation(20)
		_, err := r.openHead().Amend(t.Context(), func(next *location.Manifest) { next.Endpoints = []string{server.URL} })
		requireNoError(t, err)
		if test.expected == "" {
			r.restoreNewest().requireChain(t, r.chain.Blocks[:20])
			continue
		}
		r.restoreNewest().requireFailure(t, server.URL, test.expected, "--from-data-dir", "--discard-above 20")
		result := r.restoreDiscarding(20)
		result.requireChain(t, r.chain.Blocks[:20])
		isListed := slices.Equal(result.missingHeights, []int{21})
		if test.progress.Height == nil {
			isListed = slices.Equal(result.uncheckedSources, []string{server.URL})
		}
		if !isListed {
			t.Errorf("for a node that %s, the missing heights are %v and the unchecked sources %q", test.expected, result.missingHeights, result.uncheckedSources)
		}
	}
}
