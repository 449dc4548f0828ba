package history

import (
	"context"
	"math/rand/v2"

	api "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/ledger/block"
)

const (
	// cappedCode is that of Record.CappedAccount. Every workload gives it the same profile.
	cappedCode = 65_000
	// cappedBalance is that profile's maximum balance.
	cappedBalance = openingBalance + maxAmount
)

func (w *Workload) setCappedProfile(ctx context.Context) error {
	request := &api.SetLimitProfileRequest{Id: newID(), Code: cappedCode, MaxBalance: new(uint64(cappedBalance))}
	return w.retryOnAnyNode(ctx, func(node int) error {
		_, err := callUnary(ctx, w.recorder, node, service.SetLimitProfile, request)
		return err
	})
}

func (r *Record) getOverflowAccount(account uint64) uint64 {
	shardCount := int(r.ShardCount)
	return uint64(block.NewOverflowAccountID(block.AccountID(account).Shard(shardCount), block.AccountID(account).Asset(shardCount), shardCount))
}

// useCappedAccount pays the capped account, spends what a read shows, or moves a recent payment's money on.
func (w *Workload) useCappedAccount(ctx context.Context, node int, wait api.Wait) {
	capped, paid := w.record.CappedAccount, drawRecent(w, &w.cappedPayments)
	transfer := &api.Transfer{Id: newID(), From: drawElement(w.accounts), To: capped, Amount: drawAmount()}
	switch percentile := rand.IntN(100); {
	case paid == nil || percentile < 45:
		w.mutex.Lock()
		w.cappedPayments = append(w.cappedPayments, transfer)
		w.mutex.Unlock()
	case percentile < 55:
		read, _ := w.getAccounts(ctx, w.drawNode(), &api.GetAccountsRequest{Ids: []uint64{capped}})
		transfer.From, transfer.To = capped, transfer.From
		if len(read.GetAccounts()) > 0 && rand.IntN(8) == 0 {
			transfer.Amount = read.Accounts[0].Available + 1
		}
	default:
		transfer.Kind = drawElement([]api.Kind{api.Kind_KIND_RELEASE_OVERFLOW, api.Kind_KIND_RETURN_OVERFLOW, api.Kind_KIND_REFUND})
		transfer.From, transfer.PaymentId, transfer.Amount = w.record.getOverflowAccount(capped), paid.Id, 1+rand.N(paid.Amount)
		switch transfer.Kind {
		case api.Kind_KIND_RELEASE_OVERFLOW:
			transfer.Counterparty = &paid.From
		case api.Kind_KIND_RETURN_OVERFLOW:
			transfer.To, transfer.Counterparty = paid.From, &capped
		default:
			transfer.From, transfer.To = capped, paid.From
		}
	}
	_, _ = w.createTransfers(ctx, node, wait, transfer)
	_, _ = w.getAccounts(ctx, w.drawNode(), &api.GetAccountsRequest{Ids: []uint64{capped}})
}
