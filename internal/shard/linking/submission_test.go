package linking

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/shard/query"
)

const testShardCount = 3

var (
	final    = receipt.Receipt{Status: receipt.StatusFinal}
	escrowed = receipt.Receipt{Status: receipt.StatusFinal, IsEscrow: true, Account: block.NewEscrowAccountID(1, block.GenesisAsset, testShardCount)}
)

// fixture plays the routers. Each operation's ID is its index among those of all calls.
type fixture struct {
	*testing.T
	// routed describes the operations since the last requireRouted, and answerers has each one's newest route.
	routed    []string
	answerers map[byte]func(receipt.Receipt, bool)
	answers   []string
	// lastAnswers has the newest receipt of each operation.
	lastAnswers []receipt.Receipt
	routes      *Routes
	now         time.Time
	timers      []timer
}

type timer struct {
	dueTime time.Time
	task    func()
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{T: t, answerers: map[byte]func(receipt.Receipt, bool){}}
	f.routes = &Routes{ShardCount: testShardCount, GetTime: func() time.Time { return f.now }, Route: f.routeOperations}
	f.routes.ReadAccountsIn = func(_ block.ShardID, _ []block.AccountID, _ query.Options, done func([]query.AccountResult)) {
		done(nil)
	}
	f.routes.AfterFunc = func(delay time.Duration, task func()) func() {
		f.timers = append(f.timers, timer{f.now.Add(delay), task})
		return nil
	}
	return f
}

// submit makes a call with one group for each of groups, which has its payers.
func submit(t *testing.T, wait receipt.Wait, groups ...[]block.AccountID) *fixture {
	f := newFixture(t)
	f.submitGroups(receipt.Options{Wait: wait, Timeout: time.Minute}, groups...)
	return f
}

// submitGroups continues the IDs of the earlier calls.
func (f *fixture) submitGroups(options receipt.Options, groups ...[]block.AccountID) {
	var operations []block.Operation
	first := len(f.answers)
	for _, payers := range groups {
		for index, payer := range payers {
			operation := block.Operation{ID: block.OperationID{byte(len(f.answers))}, From: payer, To: 9, Amount: 1, Details: new(block.Details)}
			if len(payers) > 1 {
				operation.Details.Link = block.Link{Index: uint8(index), Count: uint8(len(payers))}
			}
			operations, f.answers, f.lastAnswers = append(operations, operation), append(f.answers, ""), append(f.lastAnswers, receipt.Receipt{})
		}
	}
	f.routes.Submit(operations, options, func(updates []receipt.Update) {
		for _, update := range updates {
			f.answers[first+update.Index] += strings.TrimSuffix(fmt.Sprint(update.Status, ":", update.Refusal), ":")
			f.lastAnswers[first+update.Index] = update.Receipt
		}
	})
}

func (f *fixture) routeOperations(operations []block.Operation, _ receipt.Options, deliver func([]receipt.Update)) {
	for index, operation := range operations {
		f.routed = append(f.routed, fmt.Sprint(operation.ID[0], [...]string{"", "escrow", "payout", "failed"}[operation.GetStage()]))
		if operation.GetStage() == block.StageFailed { // The answerer stays that of the member's own shard.
			deliver([]receipt.Update{{Index: index, Last: true, Receipt: receipt.Receipt{Status: receipt.StatusRejected}}})
			continue
		}
		f.answerers[operation.ID[0]] = func(answer receipt.Receipt, isLast bool) {
			deliver([]receipt.Update{{Index: index, Last: isLast, Receipt: answer}})
		}
	}
}

func (f *fixture) finishOperations(answer receipt.Receipt, indexes ...byte) {
	for _, index := range indexes {
		f.answerers[index](answer, true)
	}
}

func (f *fixture) requireRouted(expected string) {
	f.Helper()
	if actual := strings.Join(f.routed, " "); actual != expected {
		f.Fatalf("the routed operations are %q, expected %q", actual, expected)
	}
	f.routed = nil
}

func (f *fixture) requireAnswers(expected string) {
	f.Helper()
	if actual := strings.Join(f.answers, ","); actual != expected {
		f.Fatalf("the answers are %q, expected %q", actual, expected)
	}
}

func TestOnlyTheLocalPayersWaitForAGroup(t *testing.T) {
	f := submit(t, receipt.WaitFinal, []block.AccountID{1, 2}, []block.AccountID{1}, []block.AccountID{2}, []block.AccountID{4, 3})
	f.requireRouted("1escrow 3 5escrow")
	f.finishOperations(escrowed, 5)
	f.requireRouted("4 5payout")
	f.finishOperations(escrowed, 1)
	f.requireRouted("0 1payout 2")
	f.requireAnswers(",,,,,")
	f.finishOperations(final, 0, 1, 2, 3, 4, 5)
	f.requireAnswers("final,final,final,final,final,final")
}

func TestFailedMemberLetsTheCoordinatorRejectTheOthers(t *testing.T) {
	f := submit(t, receipt.WaitFinal, []block.AccountID{1, 2, 3})
	f.finishOperations(receipt.NewRefused(2, receipt.RefusalConflict), 1)
	f.finishOperations(escrowed, 2)
	f.requireRouted("1escrow 2escrow 0 1failed 2payout")
	f.finishOperations(receipt.Receipt{Status: receipt.StatusRejected}, 0, 2)
	f.requireAnswers("rejected,refused:conflict,rejected")
}

func TestMemberThatMayRunInAResendStopsItsGroupAndItsLocalPayers(t *testing.T) {
	for expected, answer := range map[string]receipt.Receipt{
		"refused:overloaded,refused:overloaded,unknown,refused:overloaded": receipt.NewRefused(2, receipt.RefusalOverloaded),
		"refused:unavailable,dropped,unknown,refused:unavailable":          {Status: receipt.StatusDropped},
		"refused:unavailable,unknown,unknown,refused:unavailable":          {Status: receipt.StatusAccepted, IsEscrow: true},
	} {
		f := submit(t, receipt.WaitFinal, []block.AccountID{1, 2, 3}, []block.AccountID{1})
		f.finishOperations(answer, 1)
		f.finishOperations(escrowed, 2)
		f.requireRouted("1escrow 2escrow")
		f.requireAnswers(expected)
	}
}

func newUnknownPayerRefusal(refusal receipt.Refusal, payer block.AccountID) receipt.Receipt {
	return receipt.Receipt{Status: receipt.StatusRefused, Refusal: refusal, Account: payer}
}

func TestRemoteMemberBehindAnUnknownPayerFailsItsGroup(t *testing.T) {
	f := submit(t, receipt.WaitFinal, []block.AccountID{1, 2, 3})
	f.finishOperations(newUnknownPayerRefusal(receipt.RefusalLinked, 50), 1)
	f.finishOperations(escrowed, 2)
	f.requireRouted("1escrow 2escrow 0 1failed 2payout")
	f.finishOperations(receipt.Receipt{Status: receipt.StatusRejected}, 0, 2)
	f.requireAnswers("rejected,refused:linked_operation_failed,rejected")
}

func TestTransferOfAnUnknownPayerIsRepeatedWithItsGroup(t *testing.T) {
	for expected, answer := range map[string]receipt.Receipt{
		"refused:unknown_account,refused:unknown_account,rejected": newUnknownPayerRefusal(receipt.RefusalUnknownAccount, 1),
		"final,final,rejected": final,
	} {
		f := submit(t, receipt.WaitFinal, []block.AccountID{1}, []block.AccountID{1, 2})
		f.finishOperations(newUnknownPayerRefusal(receipt.RefusalUnknownAccount, 1), 0)
		f.finishOperations(escrowed, 2)
		f.requireRouted("0 2escrow 0 1 2payout")
		f.requireAnswers(",,")
		f.finishOperations(answer, 0, 1)
		f.finishOperations(receipt.Receipt{Status: receipt.StatusRejected}, 2)
		f.requireAnswers(expected)
	}
}

func TestEscrowThatOnlyARepetitionFundsIsReported(t *testing.T) {
	f := submit(t, receipt.WaitFinal, []block.AccountID{1}, []block.AccountID{1, 2})
	f.finishOperations(newUnknownPayerRefusal(receipt.RefusalUnknownAccount, 1), 0)
	f.finishOperations(newUnknownPayerRefusal(receipt.RefusalUnknownAccount, 2), 2)
	f.requireRouted("0 2escrow 0 2escrow 1 2failed")
	f.finishOperations(escrowed, 2)
	f.finishOperations(receipt.Receipt{Status: receipt.StatusRejected}, 0, 1)
	f.requireAnswers("rejected,rejected,unknown")
}

func TestGroupIsAcceptedOnlyByItsCoordinator(t *testing.T) {
	f := submit(t, receipt.WaitAccepted, []block.AccountID{1, 2})
	f.answerers[1](receipt.Receipt{Status: receipt.StatusAccepted, IsEscrow: true}, false)
	f.finishOperations(escrowed, 1)
	f.requireAnswers(",")
	for index := range byte(2) {
		f.answerers[index](receipt.Receipt{Status: receipt.StatusAccepted}, false)
	}
	f.finishOperations(final, 0, 1)
	f.requireAnswers("accepted,accepted")
}

func TestReceiptIsInEscrowOnlyIfTheCoordinatorFindsTheFinalEscrowOpen(t *testing.T) {
	for _, test := range []struct {
		funding, ending receipt.Status
		expected        bool
	}{
		{receipt.StatusAccepted, receipt.StatusNotFound, false},
		{receipt.StatusFinal, receipt.StatusUnknown, false},
		{receipt.StatusFinal, receipt.StatusNotFound, true},
	} {
		funding := escrowed
		funding.Status = test.funding
		f := submit(t, receipt.WaitFinal, []block.AccountID{1, 2})
		f.finishOperations(funding, 1)
		if test.funding == receipt.StatusFinal {
			f.finishOperations(receipt.NewRefused(1, receipt.RefusalOverloaded), 0, 1)
		}
		if answer := f.lastAnswers[1]; answer.Status != receipt.StatusUnknown || answer.IsEscrow {
			t.Errorf("a submission with %+v got %+v, expected status unknown without IsEscrow", test, answer)
		}
		f.routes.LookUpIn = func(shard block.ShardID, _ []receipt.Lookup, _ query.Options, done func([]receipt.Receipt)) {
			done([]receipt.Receipt{map[block.ShardID]receipt.Receipt{2: funding, 1: {Status: test.ending}}[shard]})
		}
		var answers []receipt.Receipt
		f.routes.Lookup([]receipt.Lookup{{Key: block.Key{From: 2}}}, query.Options{Timeout: time.Second}, func(found []receipt.Receipt) { answers = found })
		if len(answers) != 1 || answers[0].Status != receipt.StatusUnknown || answers[0].IsEscrow != test.expected {
			t.Errorf("a lookup with %+v got %+v, expected status unknown with IsEscrow %t", test, answers, test.expected)
		}
	}
}

func TestRemoteMemberThatOnlyItsShardDeniesDoesNotFailItsGroup(t *testing.T) {
	f := submit(t, receipt.WaitFinal, []block.AccountID{1, 2, 3})
	f.finishOperations(receipt.NewRefused(2, receipt.RefusalTreasury), 1)
	f.finishOperations(escrowed, 2)
	f.requireRouted("1escrow 2escrow")
	f.requireAnswers("refused:unavailable,refused:treasury_requires_admin,unknown")
}

func TestPartlyLostPayoutIsReported(t *testing.T) {
	f := submit(t, receipt.WaitFinal, []block.AccountID{1, 2})
	f.finishOperations(escrowed, 1)
	f.finishOperations(receipt.NewRefused(1, receipt.RefusalPartlyLost), 0, 1)
	f.requireAnswers("refused:partly_lost,refused:partly_lost")
}
