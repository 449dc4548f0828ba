package worker

import (
	"strings"
	"testing"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

var testChainID = block.Hash{7}

func buildJob(iterations uint64, headers ...block.Header) *wire.ProofJob {
	job := &wire.ProofJob{Iterations: iterations}
	for _, header := range headers {
		job.Blocks = append(job.Blocks, &wire.ProofJobBlock{Header: header.AppendEncoding(nil)})
	}
	return job
}

func TestJobMustBeOneRunWithinTheCapacity(t *testing.T) {
	first := block.Header{ChainID: testChainID, Weight: block.MaxWeight}
	for expected, job := range map[string]*wire.ProofJob{
		"0 blocks":        buildJob(1),
		"0 iterations":    buildJob(0, first),
		"chain ID":        buildJob(1, block.Header{}),
		"does not extend": buildJob(1, first, block.Header{ChainID: testChainID}),
		"weight 8193":     buildJob(1, first, block.Header{ChainID: testChainID, ParentHash: first.Hash(), Weight: 1}),
		"decode header":   {Iterations: 1, Blocks: []*wire.ProofJobBlock{{}}},
	} {
		if _, _, err := decodeHeaders(job, testChainID); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}
