package reads

import (
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/shard/query"
)

// ClosureFailures are the rejections and refusals whose cause is a closed account. Each shows that closure, as its own receipt
// does. The zero value is empty.
type ClosureFailures struct {
	answers  []*receipt.Receipt
	accounts []block.AccountID
}

// AddReceipt adds answer, which is about an operation of payer, if it shows a closure.
func (f *ClosureFailures) AddReceipt(payer block.AccountID, answer *receipt.Receipt) {
	if account := answer.GetClosedAccount(payer); account != 0 {
		f.answers, f.accounts = append(f.answers, answer), append(f.accounts, account)
	}
}

// HideClosureFailures makes the receipts of failures unknown, unless their closures are confirmed in time.
func (r *Reader) HideClosureFailures(failures *ClosureFailures, options query.Options, done func()) {
	r.loop.Post(func() { r.hideClosureFailures(failures, options, done) })
}

func (r *Reader) hideClosureFailures(failures *ClosureFailures, options query.Options, done func()) {
	finish := func(err error) {
		if err != nil {
			for _, answer := range failures.answers {
				*answer = receipt.Receipt{Status: receipt.StatusUnknown, Shard: answer.Shard}
			}
		}
		done()
	}
	view := r.chain.View()
	if !slices.ContainsFunc(failures.accounts, func(account block.AccountID) bool { return !view.IsClosed(account) }) {
		r.confirmClosures(failures.accounts, options, finish)
		return
	}
	// The replica that answered is ahead of the view.
	deadline := r.loop.Now().Add(options.Timeout)
	r.ReadHeight(options, func(_ block.Height, err error) {
		if err != nil {
			finish(err)
			return
		}
		options.Timeout = deadline.Sub(r.loop.Now())
		r.confirmClosures(failures.accounts, options, finish)
	})
}
