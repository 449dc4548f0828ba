// Package references runs the state machines of package reference against the shards, and knows whether a node can tell that
// a unique reference is free.
package references

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"connectrpc.com/connect/v2"
	"golang.org/x/text/unicode/norm"

	"github.com/pollard-pay/pollard/internal/gateway/backend"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/ledger/reference"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
)

// Directory reads and creates unique references. It is safe for concurrent use.
type Directory struct {
	ledger *backend.Ledger
	// isUpgraded caches that NeedsUpgrade is false, which is permanent.
	isUpgraded atomic.Bool
}

// NewDirectory returns the directory of ledger.
func NewDirectory(ledger *backend.Ledger) *Directory { return &Directory{ledger: ledger} }

func (d *Directory) getRules() *reference.Ledger {
	rules := &reference.Ledger{
		ShardCount: d.ledger.ShardCount, Table: d.ledger.Imported,
		FirstVersion4Height: block.Height(d.ledger.Chain.View().Config.GetFirstVersion4Height()),
		HasLostBlocks:       func(shard block.ShardID) bool { return chain.HasLostBlocks(d.ledger.Chain.View().Config, shard) },
	}
	if d.hasImport() {
		for _, shard := range d.ledger.Node.Genesis().GetShards() {
			rules.ImportedCounts = append(rules.ImportedCounts, shard.GetAccountCount())
		}
	}
	return rules
}

// FindAccounts returns the account of each unique reference, or 0, and the height of the read. The read is linearizable.
func (d *Directory) FindAccounts(ctx context.Context, texts []string) ([]uint64, block.Height, error) {
	lookups, height, err := d.lookUp(ctx, texts)
	if err != nil {
		return nil, 0, err
	}
	ids := make([]uint64, len(lookups))
	for index, lookup := range lookups {
		ids[index] = uint64(lookup.Account)
	}
	return ids, height, nil
}

func (d *Directory) lookUp(ctx context.Context, texts []string) ([]*reference.Lookup, block.Height, error) {
	rules, lookups := d.getRules(), make([]*reference.Lookup, len(texts))
	for index, text := range texts {
		lookups[index] = rules.NewAccountLookup(text)
	}
	height, err := d.runLookups(ctx, lookups)
	return lookups, height, err
}

// PlanLoads returns the load of each of texts for the account with the same index, and the height of the linearizable read.
func (d *Directory) PlanLoads(ctx context.Context, texts []string, accounts []block.AccountID) ([]*reference.Load, block.Height, error) {
	rules, loads := d.getRules(), make([]*reference.Load, len(texts))
	var lookups []*reference.Lookup
	for index, text := range texts {
		loads[index] = rules.NewLoad(text, accounts[index])
		lookups = append(lookups, loads[index].ListLookups()...)
	}
	height, err := d.runLookups(ctx, lookups)
	return loads, height, err
}

// PlanAliases returns the reservations that let every Unicode form find those of texts that only their own bytes find.
func (d *Directory) PlanAliases(ctx context.Context, texts []string) (aliases []block.Operation, _ error) {
	forms := slices.Clone(texts)
	for _, text := range texts {
		forms = append(forms, norm.NFC.String(text))
	}
	lookups, _, err := d.lookUp(ctx, forms)
	if err != nil {
		return nil, err
	}
	rules := d.getRules()
	for index := range texts {
		if binding := lookups[index].Binding; binding.IsReserved && !lookups[len(texts)+index].Binding.IsReserved {
			aliases = append(aliases, rules.NewAlias(binding))
		}
	}
	return aliases, nil
}

// runLookups ends lookups at the current height. They advance in rounds, so that each round has one read for each shard.
func (d *Directory) runLookups(ctx context.Context, lookups []*reference.Lookup) (block.Height, error) {
	height, err := d.ledger.ReadCurrentHeight(ctx)
	if err != nil {
		return 0, err
	}
	for {
		for _, lookup := range lookups {
			if lookup.Err != nil && connect.CodeOf(lookup.Err) == connect.CodeUnknown {
				return 0, connect.Errorf(connect.CodeUnavailable, "%v", lookup.Err)
			} else if lookup.Err != nil {
				return 0, lookup.Err
			}
		}
		if runBatches(lookups, func(b *batch[*reference.Lookup]) { b.deliver(d.runReads(ctx, height, b.steps)) }) == 0 {
			return height, nil
		}
	}
}

// Submit runs operations, all of one kind and on one shard, until they are final or time out. It is called concurrently.
type Submit func(operations []block.Operation) []receipt.Receipt

// CreateAccounts returns the answered creation of each of requests. Each batch advances by itself, so a stalled shard delays only
// the creations that need it.
func (d *Directory) CreateAccounts(ctx context.Context, requests []block.Operation, submit Submit) []*reference.Creation {
	rules, creations := d.getRules(), make([]*reference.Creation, len(requests))
	for index, request := range requests {
		creations[index] = rules.NewCreation(request)
	}
	var runBatch func(*batch[*reference.Creation])
	runBatch = func(b *batch[*reference.Creation]) {
		if kind := b.steps[0].Kind; kind == reference.StepReserve || kind == reference.StepCreate {
			b.deliver(runSubmissions(submit, b.steps))
		} else {
			b.deliver(d.runReads(ctx, d.ledger.Chain.View().Height, b.steps))
		}
		runBatches(b.machines, runBatch)
	}
	runBatches(creations, runBatch)
	return creations
}

// batch has machines whose steps agree in kind and shard.
type batch[M reference.Machine] struct {
	machines []M
	steps    []reference.Step
}

func (b *batch[M]) deliver(results []reference.Result) {
	for index, machine := range b.machines {
		machine.HandleResult(results[index])
	}
}

// runBatches calls run concurrently with each batch of the machines that have not ended, and returns the number of batches.
func runBatches[M reference.Machine](machines []M, run func(*batch[M])) int {
	batches := make(map[reference.Step]*batch[M])
	for _, machine := range machines {
		step := machine.GetStep()
		if step.Kind == reference.StepNone {
			continue
		}
		key := reference.Step{Kind: step.Kind, Shard: step.Shard}
		if batches[key] == nil {
			batches[key] = new(batch[M])
		}
		b := batches[key]
		b.machines, b.steps = append(b.machines, machine), append(b.steps, step)
	}
	var runs sync.WaitGroup
	for _, b := range batches {
		runs.Go(func() { run(b) })
	}
	runs.Wait()
	return len(batches)
}

func runSubmissions(submit Submit, steps []reference.Step) []reference.Result {
	operations, results := make([]block.Operation, len(steps)), make([]reference.Result, len(steps))
	for index, step := range steps {
		operations[index] = *step.Operation
	}
	for index, answer := range submit(operations) {
		results[index].Receipt = answer
	}
	return results
}

// runReads reads at height, unless steps need another one.
func (d *Directory) runReads(ctx context.Context, height block.Height, steps []reference.Step) []reference.Result {
	if steps[0].Kind == reference.StepReadOpeningAccount {
		return d.readAccounts(ctx, 0, steps)
	}
	if steps[0].Kind == reference.StepReadEarlierOperation {
		height = 0
	}
	for _, step := range steps {
		height = max(height, step.Height)
	}
	if steps[0].Kind == reference.StepReadAccount {
		return d.readAccounts(ctx, height, steps)
	}
	shardCount := 1
	if steps[0].Kind == reference.StepSearchShards {
		shardCount = d.ledger.ShardCount
	}
	keys, results := make([]backend.ShardKey, 0, len(steps)*shardCount), make([]reference.Result, len(steps))
	for _, step := range steps {
		for offset := range block.ShardID(shardCount) {
			keys = append(keys, backend.ShardKey{Key: block.Key{ID: step.ID}, Shard: step.Shard + offset})
		}
	}
	recorded, err := d.ledger.ReadOperations(ctx, height, keys)
	for index := range results {
		results[index] = reference.Result{Err: err, Height: height, Recorded: cmp.Or(recorded[index*shardCount:][:shardCount]...)}
	}
	return results
}

func (d *Directory) readAccounts(ctx context.Context, height block.Height, steps []reference.Step) []reference.Result {
	ids, results := make([]block.AccountID, len(steps)), make([]reference.Result, len(steps))
	for index, step := range steps {
		ids[index] = step.Account
	}
	accounts, err := d.ledger.ReadAccounts(ctx, ids, height)
	for index := range results {
		switch {
		case err != nil:
			results[index].Err = err
		case !accounts[index].Exists:
			results[index].Err = fmt.Errorf("account %d does not exist at height %d", ids[index], height)
		default:
			results[index] = reference.Result{Height: height, IsTreasury: accounts[index].Treasury, Code: accounts[index].Code}
		}
	}
	return results
}
