package simulation

import (
	"cmp"
	"fmt"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/shard/query"
)

// maxLifetime bounds the time until a hold or a transfer expires.
const maxLifetime = 3 * time.Second

// startClients makes calls at random times and through random nodes, until areClientsStopped is set.
func (s *simulation) startClients() {
	if s.areClientsStopped {
		return
	}
	s.AfterFunc(s.DrawDuration(0, 2*s.callInterval), s.startClients)
	target := s.drawRunningNode()
	if target == nil {
		return
	}
	switch percentile := s.Random.IntN(100); {
	case percentile < 15:
		s.readLatest(target, s.drawAccounts(), nil)
	case percentile < 22:
		s.readOldHeight(target)
	case percentile < 25:
		s.listEntries(target)
	case percentile < 27:
		s.checkBacklog(target)
	case percentile < 29:
		s.readStatement()
	case percentile < 32 && len(s.attempts) > 0:
		s.startReadBurst(target)
	case percentile < 33 && cmp.Or(s.activeVersion, version.Max) >= version.V5:
		s.readTotals(target)
	case percentile < 40 && len(s.attempts) > 0:
		s.lookUp(target, []*attempt{drawRecent(s.Scheduler, s.attempts), drawRecent(s.Scheduler, s.attempts)}, nil)
	case percentile < 45:
		s.submitSingleCalls(target)
	default:
		var operations []*block.Operation
		for size := drawElement(s.Scheduler, 1, 1, 3, 12); len(operations) < size; {
			if s.DrawBool(0.08) {
				operations = append(operations, s.generator.drawGroup()...)
			} else {
				operations = append(operations, s.generator.drawOperation())
			}
		}
		s.submitBatch(target, operations, s.drawOptions())
	}
}

// submitSingleCalls makes several calls at once, whose forwards share messages. They differ in what they wait for, and how long.
func (s *simulation) submitSingleCalls(target *machine) {
	shared := s.drawOptions()
	for range 6 {
		options := s.drawOptions()
		options.Caller, options.Admin = shared.Caller, shared.Admin
		s.submitBatch(target, []*block.Operation{s.generator.drawOperation()}, options)
	}
}

// startBurst sends more credits to one shard than a block holds. Sometimes it sends enough to reach the
// caps on the backlog and on the inbox.
func (s *simulation) startBurst() func() {
	destination, legs := s.drawShard(), make([]block.Leg, block.MaxLegs)
	for index := range legs {
		legs[index] = block.Leg{To: block.NewAccountID(destination, accountsPerShard-1, s.shardCount), Amount: 1}
	}
	for index := range drawElement(s.Scheduler, 0, 0, 0, 0, 1, 1, 2, 12) {
		s.AfterFunc(time.Duration(index)*s.callInterval, func() {
			splits := make([]*block.Operation, block.MaxWeight/block.MaxLegs+8)
			for position := range splits {
				splits[position] = &block.Operation{
					Kind: block.KindSplit, ID: s.generator.drawID(), From: treasuryAccount, Amount: block.MaxLegs, Details: &block.Details{Legs: legs},
				}
			}
			if target := s.drawRunningNode(); target != nil && !s.areClientsStopped {
				s.submitBatch(target, splits, s.drawOptions())
			}
		})
	}
	return func() {}
}

func (s *simulation) drawTimeout() time.Duration {
	return drawElement(s.Scheduler, 300*time.Millisecond, 2*time.Second, 10*time.Second)
}

func (s *simulation) drawOptions() receipt.Options {
	wait := drawElement(s.Scheduler, receipt.WaitAccepted, receipt.WaitFinal, receipt.WaitOutcome)
	return receipt.Options{Wait: wait, Timeout: s.drawTimeout(), Admin: s.DrawBool(0.7), Caller: drawElement(s.Scheduler, "backend", "backend", "batch")}
}

// drawRunningNode may return a paused node, whose clients then wait for it, or nil.
func (s *simulation) drawRunningNode() *machine {
	if target := drawElement(s.Scheduler, s.nodes...); target.isRunning() {
		return target
	}
	return nil
}

func (s *simulation) beginCall(target *machine) invocation {
	return invocation{node: target.name, startTime: s.Now(), knownHeight: s.observeNodes()}
}

// maxTasksBeforeAnswer limits how late a loop that is short of CPU answers a timeout, in multiples of slowdown.maxTaskTime.
const maxTasksBeforeAnswer = 200

// requireAnswer fails the simulation unless isAnswered holds after timeout, on a node that kept running.
func (s *simulation) requireAnswer(target *machine, call invocation, timeout time.Duration, isAnswered func() bool) {
	process, pauseCount, initialTaskTime := target.process, target.pauseCount, s.slowdown.maxTaskTime
	if process.IsPaused() {
		return
	}
	process.AfterFunc(time.Duration(float64(timeout+5*time.Millisecond)/process.ClockRate), func() {
		queueDelay := maxTasksBeforeAnswer * max(initialTaskTime, s.slowdown.maxTaskTime)
		checkAnswer := func() {
			if target.pauseCount == pauseCount && !isAnswered() {
				s.failf("%v has no answer %v after its timeout of %v", call, queueDelay, timeout)
			}
		}
		if queueDelay == 0 {
			checkAnswer()
		} else {
			process.AfterFunc(queueDelay, checkAnswer)
		}
	})
}

func (s *simulation) submitBatch(target *machine, operations []*block.Operation, options receipt.Options) []*attempt {
	call := s.beginCall(target)
	attempts, requests := make([]*attempt, len(operations)), make([]block.Operation, len(operations))
	for index, operation := range operations {
		attempts[index], requests[index] = &attempt{invocation: call, operation: operation, options: options}, *operation
		if operation.Details != nil {
			requests[index].Details = new(*operation.Details)
		}
		s.attemptsByKey[operation.Key()] = append(s.attemptsByKey[operation.Key()], attempts[index])
		s.logger.Debug("submit", "node", target.name, "operation", lazyDescription{operation}, "options", options)
	}
	s.attempts = append(s.attempts, attempts...)
	process, finishedCount := target.process, 0
	target.node.Submit(requests, options, func(updates []receipt.Update) {
		if process.IsStopped() {
			return
		}
		for _, update := range updates {
			s.recordUpdate(attempts[update.Index], update)
			if update.Last {
				finishedCount++
			}
		}
	})
	s.requireAnswer(target, call, options.Timeout, func() bool { return finishedCount == len(attempts) })
	s.deferCheck(func(reference *model) error {
		var keys []block.Key
		for _, operation := range operations {
			// Another call with the same key could have run it.
			if len(s.attemptsByKey[operation.Key()]) == 1 {
				keys = append(keys, operation.Key())
			}
		}
		return reference.checkBatchOrder(keys)
	})
	return attempts
}

func (s *simulation) recordUpdate(current *attempt, update receipt.Update) {
	s.logger.Debug("receipt", "node", current.node, "id", current.operation.ID, "update", update)
	wait := current.options.Wait
	if current.isFinished || !update.Last && (wait != receipt.WaitOutcome || !update.Status.IsPending()) ||
		update.Status == receipt.StatusDropped && wait == receipt.WaitFinal && !s.hasSeenSeal(current.node) {
		s.failf("%v with %+v got %+v after %+v", current.invocation, current.options, update, current.receipts)
	}
	current.receipts, current.isFinished = append(current.receipts, timedReceipt{update.Receipt, s.Now()}), update.Last
	s.coverage["receipt: "+update.Status.String()+" "+update.Refusal.String()]++
	if update.Status == receipt.StatusFinal && current.operation.Kind == block.KindCreateAccount {
		accounts := &s.generator.createdAccounts
		if current.operation.Details.Asset == secondAsset {
			accounts = &s.generator.assetAccounts
		}
		*accounts = append(*accounts, update.Account)
	}
	if s.DrawBool(0.15) && !s.areClientsStopped {
		s.AfterFunc(0, func() { s.followUp(current, update.Receipt) })
	}
}

// followUp uses a receipt at once through another node, which is when a stale answer is most likely.
func (s *simulation) followUp(earlier *attempt, answer receipt.Receipt) {
	target, operation := s.drawRunningNode(), earlier.operation
	isFinal := answer.Status == receipt.StatusFinal
	switch choice := s.Random.IntN(4); {
	case target == nil:
	case isFinal && operation.Kind == block.KindCreateAccount:
		s.submitBatch(target, []*block.Operation{{ID: s.generator.drawID(), From: 2, To: answer.Account, Amount: 5}}, s.drawOptions())
	case isFinal && operation.To != 0 && choice == 0:
		s.readLatest(target, []block.AccountID{operation.From, operation.To}, nil)
	case isFinal && operation.To != 0 && choice == 1 && !s.isReservedPayer(operation.To):
		s.spendBalance(target, operation.To)
	case choice == 2:
		s.submitBatch(target, s.generator.listResent(operation), s.drawOptions())
	default:
		s.lookUp(target, []*attempt{earlier}, nil)
	}
}

// spendBalance reads an account and spends all that the read shows, incoming credits included.
func (s *simulation) spendBalance(target *machine, payer block.AccountID) {
	s.readLatest(target, []block.AccountID{payer}, func(accounts []modelAccount) {
		available := accounts[0].getSpendable() + int64(accounts[0].incoming)
		if next := s.drawRunningNode(); next != nil && available > 0 && !s.areClientsStopped {
			s.submitBatch(next, []*block.Operation{{
				ID: s.generator.drawID(), From: payer, To: s.generator.drawPayee(payer), Amount: uint64(available),
			}}, s.drawOptions())
		}
	})
}

// lookUp asks about the attempts' keys, mostly with the epoch of a pending receipt. done may be nil.
func (s *simulation) lookUp(target *machine, attempts []*attempt, done func([]receipt.Receipt)) {
	if target.node.Ordering().View() == nil {
		s.coverage["lookup: no view"]++
		return
	}
	var lookups []receipt.Lookup
	for _, earlier := range attempts {
		lookup := receipt.Lookup{Key: earlier.operation.Key()}
		if len(earlier.receipts) > 0 && earlier.receipts[0].Status.IsPending() && s.DrawBool(0.8) {
			lookup.Epoch = earlier.receipts[0].Epoch
		}
		if lookup.Key.From != 0 {
			lookups = append(lookups, lookup)
		}
	}
	call, timeout, process, isAnswered := s.beginCall(target), s.drawTimeout(), target.process, false
	s.requireAnswer(target, call, timeout, func() bool { return isAnswered })
	target.reader.LookUpReceipts(lookups, query.Options{Timeout: timeout}, func(answers []receipt.Receipt) {
		isAnswered = true
		if process.IsStopped() {
			return
		}
		for index, lookup := range lookups {
			answer := answers[index]
			s.coverage["lookup: "+answer.Status.String()]++
			s.deferCheck(func(reference *model) error {
				if err := reference.checkLookup(call, lookup, answer, s.attemptsByKey[lookup.Key]); err != nil {
					return fmt.Errorf("%v: lookup %+v returned %+v: %w", call, lookup, answer, err)
				}
				return nil
			})
		}
		if done != nil {
			done(answers)
		}
	})
}

// lazyDescription formats an operation only if the log is printed.
type lazyDescription struct{ operation *block.Operation }

func (d lazyDescription) String() string { return describeOperation(d.operation) }
