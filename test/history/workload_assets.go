package history

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"

	"connectrpc.com/connect/v2"

	api "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/api/pollard/v1/pollardv1connect"
	"github.com/pollard-pay/pollard/internal/gateway/admin"
)

const (
	// secondAsset is that of Record.AssetAccounts.
	secondAsset = "HISTORY-CHECK"
	// assetAccountCount gives each of the first shards two accounts, and more if there are few shards.
	assetAccountCount = 8
)

// openAssetAccounts creates secondAsset and its accounts. Their issuer is no account of the record.
func (w *Workload) openAssetAccounts(ctx context.Context) error {
	request := new(api.CreateAccountsRequest)
	for index := range uint64(1 + assetAccountCount) {
		account := newAccountRequest(uint32(index / 2 % w.record.ShardCount))
		account.Asset = secondAsset
		request.Accounts = append(request.Accounts, account)
	}
	var issues []*api.Transfer
	return w.retryOnAnyNode(ctx, func(node int) error {
		if issues == nil {
			service := pollardv1connect.NewAdminServiceClient(connect.NewClient(w.transports[node]))
			if err := admin.CallAtConfigVersion(ctx, func(ctx context.Context) error {
				_, err := service.CreateAsset(ctx, &api.CreateAssetRequest{Code: secondAsset})
				return err
			}); err != nil {
				return err
			}
			listed, err := w.nodes[node].ListAssets(ctx, new(api.ListAssetsRequest))
			if err != nil {
				return err
			}
			w.record.GenesisAsset = listed.Assets[0].Code
			ids, err := w.createAllAccounts(ctx, node, request)
			if err != nil {
				return err
			}
			w.record.AssetAccounts = ids[:assetAccountCount]
			for _, id := range w.record.AssetAccounts {
				issues = append(issues, &api.Transfer{Id: newID(), From: ids[assetAccountCount], To: id, Amount: openingBalance, Force: true})
			}
		}
		receipts, err := w.createTransfers(ctx, node, api.Wait_WAIT_FINAL, issues...)
		if index := slices.IndexFunc(receipts, func(receipt *api.Receipt) bool { return receipt.Status != api.Status_STATUS_FINAL }); index >= 0 {
			return fmt.Errorf("an issue has the receipt {%v}, expected STATUS_FINAL", receipts[index])
		}
		return err
	})
}

// drawAssetTransfer returns a payment in secondAsset, or sometimes one to an account of the genesis asset.
func (w *Workload) drawAssetTransfer() *api.Transfer {
	accounts := w.record.AssetAccounts
	payer := rand.IntN(len(accounts))
	transfer := &api.Transfer{Id: newID(), From: accounts[payer], To: accounts[(payer+1+rand.IntN(len(accounts)-1))%len(accounts)], Amount: drawAmount()}
	if rand.IntN(8) == 0 {
		transfer.To = drawElement(w.accounts)
	}
	return transfer
}

// drawExchange returns a linked payment in each asset.
func (w *Workload) drawExchange() []*api.Transfer {
	first := w.drawAssetTransfer()
	first.Linked = true
	payer := w.accounts[first.From%w.record.ShardCount]
	return []*api.Transfer{first, {Id: newID(), From: payer, To: w.drawPayee(payer), Amount: drawAmount()}}
}

func (w *Workload) readTotals(ctx context.Context, node int) {
	_, _ = callUnary(ctx, w.recorder, node, service.GetTotals, &api.GetTotalsRequest{Height: new(w.drawHeight())})
}

// addLabels gives some transfers a code, an external ID or a long reference.
func addLabels(transfer *api.Transfer) {
	transfer.Code, transfer.ExternalId = drawElement([]uint32{0, 0, 7}), drawElement([]string{"", "", fmt.Sprint("invoice ", rand.IntN(20))})
	if rand.IntN(50) == 0 {
		transfer.Reference = fmt.Sprintf("%512s", "memo")
	}
}
