package simulation

import (
	"errors"
	"fmt"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/client"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/query"
	"github.com/pollard-pay/pollard/internal/shard/reads"
)

// maxUnorderedBlocks is the documented cap on a shard's backlog at the longest proof time.
const maxUnorderedBlocks = 49

// listAccounts returns every account that can exist, and some that do not.
func (s *simulation) listAccounts() []block.AccountID {
	ids := make([]block.AccountID, s.shardCount*(accountsPerShard+2)+2*len(s.generator.createdAccounts))
	for index := range ids {
		ids[index] = block.AccountID(index + 1)
	}
	return append(ids, s.generator.assetAccounts...)
}

func (s *simulation) drawAccounts() []block.AccountID {
	if s.DrawBool(0.2) {
		return s.listAccounts()
	}
	ids := []block.AccountID{s.generator.drawAccount(), s.generator.drawAccount()}
	if s.hasVersion5() {
		ids = append(ids, block.NewOverflowAccountID(s.drawShard(), block.GenesisAsset, s.shardCount))
	}
	return ids
}

// readLatest makes a linearizable read. onSuccess may be nil.
func (s *simulation) readLatest(target *machine, ids []block.AccountID, onSuccess func([]modelAccount)) {
	call, process := s.beginCall(target), target.process
	if s.DrawBool(0.7) {
		s.readAccounts(target, call, ids, reads.Height{IsCurrent: true}, onSuccess)
		return
	}
	// The history handlers confirm their height in this way.
	target.node.Ordering().ReadIndex(func(height block.Height, err error) {
		switch {
		case process.IsStopped():
		case err != nil:
			s.coverage["read: no read index"]++
		case height < call.knownHeight:
			s.failf("P4: %v got the stale read index %d", call, height)
		default:
			s.readAccounts(target, call, ids, reads.Height{Minimum: height, IsExact: true}, onSuccess)
		}
	})
}

func (s *simulation) readOldHeight(target *machine) {
	call := s.beginCall(target)
	age := s.Random.Uint64N(1 + min(uint64(call.knownHeight), drawElement[uint64](s.Scheduler, 4, 1000)))
	s.readAccounts(target, call, s.drawAccounts(), reads.Height{Minimum: call.knownHeight - block.Height(age), IsExact: true}, nil)
}

func (s *simulation) readAccounts(target *machine, call invocation, ids []block.AccountID, selector reads.Height, onSuccess func([]modelAccount)) {
	if target.node.Ordering().View() == nil {
		s.coverage["read: no view"]++
		return
	}
	process, timeout, isAnswered := target.process, s.drawTimeout(), false
	s.requireAnswer(target, call, timeout, func() bool { return isAnswered })
	target.reader.ReadAccounts(ids, selector, query.Options{Timeout: timeout}, func(results []query.AccountResult, height block.Height, err error) {
		if isAnswered {
			s.failf("%v was answered twice", call)
		}
		isAnswered = true
		if process.IsStopped() || err != nil {
			s.coverage["read: unavailable"]++
			if errors.Is(err, client.ErrUnavailable) {
				s.coverage["read: no read index"]++
			}
			s.logger.Debug("read failed", "node", target.name, "error", err)
			return
		}
		if selector.IsCurrent && height < call.knownHeight || selector.IsExact && height != selector.Minimum {
			s.failf("P4: %v read at height %d, which %+v does not allow", call, height, selector)
		}
		s.coverage["read: answered"]++
		accounts := make([]modelAccount, len(ids))
		for index, result := range results {
			accounts[index] = modelAccount{
				balance: result.GetNetBalance(), incoming: result.Incoming, excess: result.Excess, held: result.Held,
				exists: result.Exists, freezeCauses: result.FreezeCauses, code: result.Code, treasury: result.Treasury, closed: result.Closed,
				overdraftLimit: result.OverdraftLimit, limits: result.Limits,
				counters: result.Counters,
			}
			if result.Exists {
				accounts[index].asset = result.ID.Asset(s.shardCount)
			}
		}
		s.deferCheckAt(height, func(reference *model) error {
			for index, id := range ids {
				if expected := reference.states[height][id]; accounts[index] != expected {
					return fmt.Errorf("P2: %v read account %d at height %d as %+v, expected %+v", call, id, height, accounts[index], expected)
				}
			}
			return nil
		})
		if onSuccess != nil {
			s.AfterFunc(0, func() { onSuccess(accounts) })
		}
	})
}

func (s *simulation) listEntries(target *machine) {
	s.fetchEntries(target, 1+block.Height(s.Random.Uint64N(uint64(s.observeNodes())+1)), 1+s.Random.IntN(8))
}

func (s *simulation) fetchEntries(target *machine, from block.Height, limit int) {
	target.node.Ordering().ListEntries(from, limit, s.DrawBool(0.5), func(records []client.ChainRecord, _ error) {
		for index := range records {
			entry := &records[index].Entry
			if expected := from + block.Height(index); entry.Height != expected {
				s.failf("P2: %s listed height %d, expected %d", target.name, entry.Height, expected)
			}
			s.observeEntry(target.name, entry)
			s.exposedHeight = max(s.exposedHeight, entry.Height)
		}
	})
}

func (s *simulation) checkBacklog(target *machine) {
	target.node.GetReplicaReports(time.Second, func(reports []*wire.ReplicaReport) {
		for _, report := range reports {
			if report.GetUnorderedBlocks() > maxUnorderedBlocks {
				s.failf("P6: the backlog is above %d blocks: %v", maxUnorderedBlocks, report)
			}
		}
	})
}
