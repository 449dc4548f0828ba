package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/shard/query"
	"github.com/pollard-pay/pollard/internal/shard/reads"
	"github.com/pollard-pay/pollard/test/knownbug"
)

// Above 12 nodes, a node monitors only those with which it shares a shard. It learns of another's silence from the timeouts of reads.
func TestKnownBugReadsKeepAvoidingASilentNodeThatSharesNoShard(t *testing.T) {
	t.Parallel()
	const readCount, slowReadTime = 60, 200 * time.Millisecond
	s := startScenario(t, func(p *parameters) { p.nodeCount = 13 })
	s.observeNodes()
	reader := s.nodes[len(s.nodes)-1]
	countSlowReads := func(count int) (slowCount int) {
		for range count {
			isAnswered := false
			reader.reader.ReadAccounts([]block.AccountID{2}, reads.Height{IsCurrent: true}, query.Options{Timeout: time.Second},
				func(_ []query.AccountResult, _ block.Height, err error) { isAnswered = err == nil })
			s.runFor(slowReadTime)
			if !isAnswered {
				slowCount++
			}
		}
		return slowCount
	}
	if count := countSlowReads(2); count > 0 {
		t.Fatalf("%d reads are slow without a fault, expected 0", count)
	}
	s.crash(s.listReplicas(0)[0])
	countSlowReads(10) // These reads find the silence.
	var err error
	if count := countSlowReads(readCount); count > 0 {
		err = fmt.Errorf("%d of %d later reads have waited %v for the silent node, expected 0", count, readCount, slowReadTime)
	}
	knownbug.ExpectFailure(t, `^[1-9] of \d+ later reads have waited`, err)
}

// Without the verified manifest, a read-back reads every chunk. A rewind cannot replace one that has expired.
func TestKnownBugDamageBelowTheSnapshotCausesAtMostOneRewind(t *testing.T) {
	t.Parallel()
	s := startArchivedScenario(t)
	for chunk, err := range s.openLocation().ListChunks(t.Context(), 1, 1) {
		if err != nil {
			t.Fatal(err)
		}
		s.location.DeleteObject(chunk.Name)
	}
	s.payWithReferences(2)
	names := s.listManifestNames()
	for _, name := range names[:len(names)-1] {
		if err := s.location.WriteObject(t.Context(), name, nil); err != nil {
			t.Fatal(err)
		}
	}
	s.requestExpiry(uint64(s.observeNodes())) // That makes a read-back due.
	rewoundManifests := map[uint64]bool{}
	for range 120 {
		s.runFor(time.Second)
		if number := s.openLocation().RepairedManifest; number != 0 {
			rewoundManifests[number] = true
		}
		if len(rewoundManifests) > 1 {
			break
		}
	}
	var err error
	if len(rewoundManifests) > 1 {
		err = fmt.Errorf("the upload was rewound %d times for one lost chunk, expected at most once", len(rewoundManifests))
	}
	knownbug.ExpectFailure(t, "the upload was rewound", err)
}
