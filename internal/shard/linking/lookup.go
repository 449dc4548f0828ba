package linking

import (
	"slices"
	"sync"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/shard/query"
	"github.com/pollard-pay/pollard/internal/shard/router"
)

// Lookup calls done with one receipt for each of lookups, whose payers are on one shard. That of a remote member with an escrow is
// its coordinator's.
func (r *Routes) Lookup(lookups []receipt.Lookup, options query.Options, done func([]receipt.Receipt)) {
	firstOptions := options
	if options.OnProgress != nil {
		firstOptions.OnProgress = func(updates []receipt.Update) {
			options.OnProgress(slices.DeleteFunc(updates, func(update receipt.Update) bool { return update.IsEscrow }))
		}
	}
	deadline := r.GetTime().Add(options.Timeout)
	r.LookUpIn(lookups[0].Key.From.Shard(r.ShardCount), lookups, firstOptions, func(answers []receipt.Receipt) {
		if !slices.ContainsFunc(answers, func(answer receipt.Receipt) bool { return answer.IsEscrow }) {
			done(answers)
			return
		}
		if firstOptions.OnProgress != nil {
			firstOptions.OnProgress(listKnownAnswers(answers))
		}
		later := options
		later.Timeout, later.OnProgress = deadline.Sub(r.GetTime()), nil
		r.lookUpEndings(lookups, answers, later, done)
	})
}

func listKnownAnswers(answers []receipt.Receipt) (updates []receipt.Update) {
	for index, answer := range answers {
		if answer.Status != receipt.StatusUnknown {
			updates = append(updates, receipt.Update{Index: index, Receipt: answer})
		}
	}
	return updates
}

// lookUpEndings replaces each of answers that IsEscrow, and then calls done with them.
func (r *Routes) lookUpEndings(lookups []receipt.Lookup, answers []receipt.Receipt, options query.Options, done func([]receipt.Receipt)) {
	indexes, openCount := make([][]int, r.ShardCount), 1
	for index, answer := range answers {
		if !answer.IsEscrow {
			continue
		}
		answers[index] = answer.ToUndecided()
		if answer.Status == receipt.StatusFinal && options.Timeout >= router.TickInterval {
			coordinator := answer.Account.Shard(r.ShardCount)
			indexes[coordinator], openCount = append(indexes[coordinator], index), openCount+1
		}
	}
	var mutex sync.Mutex
	record := func(indexes []int, endings []receipt.Receipt) {
		mutex.Lock()
		for position, ending := range endings {
			switch answer := &answers[indexes[position]]; {
			case ending.Status.IsPending() || ending.Status.IsOrdered() || ending.Refusal == receipt.RefusalPartlyLost:
				*answer = ending
			case ending.Status == receipt.StatusNotFound || ending.Status == receipt.StatusDropped:
				answer.IsEscrow = true
			}
		}
		openCount -= max(len(indexes), 1)
		isComplete := openCount == 0
		mutex.Unlock()
		if isComplete {
			done(answers)
		}
	}
	for coordinator, escrowed := range indexes {
		var forwarded []receipt.Lookup
		for _, index := range escrowed {
			forwarded = append(forwarded, lookups[index])
		}
		if len(forwarded) > 0 {
			r.LookUpIn(block.ShardID(coordinator), forwarded, options, func(endings []receipt.Receipt) { record(escrowed, endings) })
		}
	}
	record(nil, nil)
}
