// Package audit re-verifies a chain from its genesis, through the public API alone. It keeps every
// shard's state in memory, and what grows with the history in temporary files.
//
// No balance rests on a proof here, because every block is re-executed. The audit checks that:
//
//   - The genesis matches the chain ID, and the opening balances match its roots and supply.
//   - Heights are consecutive, and every chain hash follows from the one before.
//   - Every proof is valid, covers its header, and meets the keys and cost in force at its height. Only a range of blocks that
//     a restore has recorded may lack proofs, and the report lists those.
//   - Every block re-executes to exactly its header. The substitute of a lost block re-executes to the root of the next one,
//     and the report lists those.
//   - Each cross-shard credit is consumed at most once, in order and unchanged, by an account that exists.
//   - Each asset's money less its debts sums to its supply at every height, and each shard's debt is within its limit.
//   - The balances that the cluster serves equal the replayed ones.
//
// Before finality, only a shard's leader has checked the remaining rules:
//
//   - No two operations share an identity.
//   - Each refund relied on what its payment had really paid and refunded, and inherited its external ID.
//   - An operation that was rejected as hold_not_open had no open hold.
//   - A payee that was rejected as unknown did not exist at the rejection's asOfHeight.
package audit

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/evidence"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const progressInterval = time.Second

// Source is the part of *client.Client that an audit reads.
type Source interface {
	BlockSource
	GetChain(ctx context.Context, height *uint64) (*pollardv1.GetChainResponse, error)
	ExportAccounts(ctx context.Context, height *uint64, handle func([]client.Account) error) (uint64, error)
}

// Options configure Run. The zero value audits the whole chain silently.
type Options struct {
	// Height is the last height to audit. Nil is the current one.
	Height *uint64
	// ChainHash, if not zero, is the chain hash that Height must have, from a source other than the cluster.
	ChainHash block.Hash
	// TemporaryDirectory gets about 50 bytes per transfer. Empty is the system's default.
	TemporaryDirectory string
	// ReadOpeningState, if not nil, supplies imported opening balances, which a cluster with archived blocks cannot.
	ReadOpeningState func(context.Context, block.ShardID) (*state.State, error)
	// Base, if not nil, replaces the genesis as the start. Imported opening balances then need ReadOpeningState.
	Base *Base
	// Progress, if not nil, gets a line each second.
	Progress io.Writer
}

// Report describes a chain that has passed the audit.
type Report struct {
	ChainID        string `json:"chain_id"`
	Height         uint64 `json:"height"`
	ChainHash      string `json:"chain_hash"`
	ProofCount     uint64 `json:"proof_count"`
	OperationCount uint64 `json:"operation_count"`
	RejectionCount uint64 `json:"rejection_count"`
	// Each cross-shard credit is either consumed, once, or still in its destination's inbox.
	ConsumedCreditCount uint64 `json:"consumed_credit_count"`
	IncomingCreditCount uint64 `json:"incoming_credit_count"`
	AccountCount        uint64 `json:"account_count"`
	// SystemAccountCount counts the overflow and escrow accounts that have a balance. AccountCount does not.
	SystemAccountCount uint64 `json:"system_account_count"`
	Supply             uint64 `json:"supply"`
	// ProverKeys has each key that signed a proof, in hexadecimal and sorted.
	ProverKeys []string `json:"prover_keys"`
	// UnprovenRanges has the blocks whose proofs were lost before a restore. They were re-executed like all others.
	UnprovenRanges    []HeightRange      `json:"unproven_ranges,omitempty"`
	SubstitutedRanges []SubstitutedRange `json:"substituted_ranges,omitempty"`
	// BaseHeight is 0, or the height of the snapshot from which the audit has started. It has checked no block up to that height.
	BaseHeight uint64 `json:"base_height,omitempty"`
}

// HeightRange includes both ends.
type HeightRange struct {
	First uint64 `json:"first"`
	Last  uint64 `json:"last"`
}

// DescribeSystemAccounts returns the text that follows a count of the other accounts.
func DescribeSystemAccounts(count uint64) string {
	if count == 0 {
		return ""
	}
	return fmt.Sprintf(" (and %d of the ledger's overflow and escrow accounts)", count)
}

func (r *Report) String() string {
	text := fmt.Sprintf(`Audit passed at height %d, chain hash %s
  %d blocks re-executed under %d valid proofs
  %d operations with unique IDs, %d of them rejected
  %d cross-shard credits consumed exactly once, %d incoming
  %d balances%s match the replay and sum to the supply of %d
  prover keys: %s`,
		r.Height, r.ChainHash, r.Height-r.BaseHeight, r.ProofCount, r.OperationCount, r.RejectionCount,
		r.ConsumedCreditCount, r.IncomingCreditCount, r.AccountCount, DescribeSystemAccounts(r.SystemAccountCount), r.Supply, strings.Join(r.ProverKeys, "\n               "))
	if r.BaseHeight > 0 {
		text += fmt.Sprintf("\n  heights 1 to %d not audited, since blocks among them are lost: the audit starts from the snapshot at that height", r.BaseHeight)
	}
	for _, unproven := range r.UnprovenRanges {
		text += fmt.Sprintf("\n  heights %d to %d re-executed without proofs, which were lost before a restore", unproven.First, unproven.Last)
	}
	for _, lost := range r.SubstitutedRanges {
		text += fmt.Sprintf("\n  blocks %d to %d of shard %d are lost, and their substitutes re-executed without proofs", lost.FirstNumber, lost.LastNumber, lost.Shard)
	}
	return text
}

type auditor struct {
	systemAccountCount uint64
	source             Source
	readOpeningState   func(context.Context, block.ShardID) (*state.State, error)
	base               *Base
	genesis            *wire.Genesis
	chainID            block.Hash
	height             uint64

	chain      chainChecker
	shards     []*shardAuditor
	delivery   *deliveryChecker
	rejections *rejectionChecker
	facts      *factLog

	progress   io.Writer
	progressAt time.Time
}

// Run audits the chain. Its error names the first mismatch.
func Run(ctx context.Context, source Source, options Options) (*Report, error) {
	chainInfo, err := source.GetChain(ctx, options.Height)
	if err != nil {
		return nil, err
	}
	if options.ChainHash != (block.Hash{}) && options.ChainHash.String() != chainInfo.GetChainHash() {
		return nil, fmt.Errorf("the cluster has chain hash %s at height %d, expected %s", chainInfo.GetChainHash(), chainInfo.GetHeight(), options.ChainHash)
	}
	a := &auditor{source: source, readOpeningState: options.ReadOpeningState, base: options.Base, height: chainInfo.GetHeight(), progress: options.Progress, progressAt: time.Now()}
	if a.genesis, err = evidence.DecodeGenesis(chainInfo.GetGenesis()); err != nil {
		return nil, err
	}
	a.chainID = chain.ComputeChainID(a.genesis)
	if a.chainID.String() != chainInfo.GetChainId() {
		return nil, fmt.Errorf("the genesis has chain ID %s, expected %s", a.chainID, chainInfo.GetChainId())
	}
	a.chain.hash, a.delivery = a.chainID, newDeliveryChecker(a.genesis)
	a.rejections = newRejectionChecker(a.genesis, func(id block.AccountID) bool {
		return a.shards[id.Shard(len(a.shards))].builder.State().HasAccount(id)
	})
	if a.base != nil {
		if err := a.startFromBase(); err != nil {
			return nil, err
		}
	}
	if a.facts, err = newFactLog(options.TemporaryDirectory); err != nil {
		return nil, err
	}
	defer a.facts.close()

	for _, step := range []func(context.Context) error{a.loadGenesis, a.replayChain, a.checkFacts, a.compareBalances} {
		if err := step(ctx); err != nil {
			return nil, err
		}
	}
	if a.chain.hash.String() != chainInfo.GetChainHash() {
		return nil, fmt.Errorf("the blocks lead to chain hash %s, but the cluster reports %s", a.chain.hash, chainInfo.GetChainHash())
	}
	return a.buildReport(), nil
}

func (a *auditor) buildReport() *Report {
	report := &Report{ChainID: a.chainID.String(), Height: a.height, ChainHash: a.chain.hash.String(), Supply: a.genesis.GetSupply()}
	report.UnprovenRanges, report.SystemAccountCount = a.chain.unprovenRanges, a.systemAccountCount
	if a.base != nil {
		report.BaseHeight = uint64(a.base.Chain.View.Height)
	}
	for _, shard := range a.shards {
		report.ProverKeys = append(report.ProverKeys, shard.proverKeys...)
		report.ProofCount += shard.proofCount
		report.OperationCount += shard.operationCount
		report.RejectionCount += shard.rejectionCount
		report.SubstitutedRanges = append(report.SubstitutedRanges, shard.substitutedRanges...)
		report.AccountCount += shard.builder.State().ListAssets().CountAccounts()
	}
	slices.Sort(report.ProverKeys)
	report.ProverKeys = slices.Compact(report.ProverKeys)
	report.ConsumedCreditCount, report.IncomingCreditCount = a.delivery.consumedCreditCount, a.delivery.sentCreditCount-a.delivery.consumedCreditCount
	return report
}

// reportProgress is called by one goroutine at a time.
func (a *auditor) reportProgress(activity string, doneCount, totalCount uint64) {
	if a.progress != nil && time.Since(a.progressAt) >= progressInterval {
		a.progressAt = time.Now()
		fmt.Fprintf(a.progress, "%s: %d of %d\n", activity, doneCount, totalCount)
	}
}

// runInParallel calls work for each index below count, on all cores, and returns the first error.
// onStart, if not nil, runs on the calling goroutine before each call.
func runInParallel(ctx context.Context, count int, onStart func(index int), work func(index int) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := 0; index < count && groupContext.Err() == nil; index++ {
		if onStart != nil {
			onStart(index)
		}
		group.Go(func() error { return work(index) })
	}
	return cmp.Or(group.Wait(), ctx.Err())
}
