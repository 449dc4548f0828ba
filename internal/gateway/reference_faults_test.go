package gateway

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/gateway/backend"
	"github.com/pollard-pay/pollard/internal/gateway/references"
	"github.com/pollard-pay/pollard/internal/gateway/submission"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/ledger/reference"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/query"
)

const failedShard = 1

// degradedNode never answers a query of failedShard.
type degradedNode struct{ *recordingNode }

func (n degradedNode) Query(shard block.ShardID, height block.Height, request *wire.ShardQuery, options query.Options, done func(*wire.ShardAnswer, error)) {
	if shard != failedShard {
		n.recordingNode.Query(shard, height, request, options, done)
	}
}

// importedNode has an imported genesis from before cluster version 4. Its last account on shard 0 is 32.
type importedNode struct{ *recordingNode }

func (importedNode) Genesis() *wire.Genesis {
	return &wire.Genesis{ShardCount: testShardCount, Shards: slices.Repeat([]*wire.GenesisShard{{AccountCount: 8}}, testShardCount)}
}

type exactReferenceTable map[string]block.AccountID

func (t exactReferenceTable) FindAccount(text string) (block.AccountID, error) { return t[text], nil }

// findReference returns a reference with prefix whose Unicode forms are reserved on shards.
func findReference(prefix string, shards ...block.ShardID) string {
	for number := 0; ; number++ {
		text := fmt.Sprint(prefix, number)
		if slices.EqualFunc(reference.ListForms(text), shards, func(form string, shard block.ShardID) bool {
			return reference.NewExactReservation(form, 0, 0, testShardCount).Details.Shard == shard
		}) {
			return text
		}
	}
}

func TestFailedShardStopsOnlyTheCreationsThatNeedIt(t *testing.T) {
	node, reserved := newReservingNode(nil), findReference("\u00f3", 0, failedShard)
	node.addReservation(reserved, 0)
	runUpgradedCall(t, degradedNode{node}, func(ctx context.Context, t *testing.T, _ *backend.Ledger, service *submission.Service) {
		for expected, accounts := range map[string][]*pollardv1.NewAccount{
			"FINAL REFUSED:unavailable": {{Reference: findReference("ascii", 0), Unique: true}, {Reference: findReference("\u00e9", 0, failedShard), Unique: true}},
			"FINAL FINAL":               {{Reference: reserved, Unique: true}, {Id: testID}},
		} {
			for _, account := range accounts {
				account.Placement = new(pollardv1.NewAccount_Shard)
			}
			response, err := service.CreateAccounts(ctx, &pollardv1.CreateAccountsRequest{Accounts: accounts})
			requireNoError(t, err)
			requireOutcomes(t, response.GetReceipts(), expected)
		}
	})
}

func TestStalledReservationWithholdsNoCreationWithTheSameFormShards(t *testing.T) {
	const proofTime = time.Second
	node := &recordingNode{intercept: func(operation *block.Operation, options receipt.Options) *receipt.Receipt {
		if operation.Shard(testShardCount) == failedShard || options.Timeout < proofTime {
			time.Sleep(options.Timeout)
			return &receipt.Receipt{Status: receipt.StatusAccepted}
		}
		return nil
	}}
	runUpgradedCall(t, node, func(ctx context.Context, t *testing.T, _ *backend.Ledger, service *submission.Service) {
		// The reservation is on the shard of the NFC form: 0 for the first reference, and failedShard for the second.
		response, err := service.CreateAccounts(ctx, &pollardv1.CreateAccountsRequest{Accounts: []*pollardv1.NewAccount{
			{Reference: findReference("\u00e9", 0, failedShard), Unique: true, Placement: new(pollardv1.NewAccount_Shard)},
			{Reference: findReference("o\u0301", 0, failedShard), Unique: true, Placement: new(pollardv1.NewAccount_Shard)},
		}})
		requireNoError(t, err)
		requireOutcomes(t, response.GetReceipts(), "FINAL UNKNOWN")
	})
}

// requireLoad loads row, which must then name the account expected. If that is not the row's own, both the check before the load
// and the load's response must tell the caller so.
func requireLoad(ctx context.Context, t *testing.T, service *submission.Service, row *pollardv1.AccountReference, isComplete bool, expected uint64) {
	t.Helper()
	rows := []*pollardv1.AccountReference{row}
	checked, err := service.CheckReferences(ctx, &pollardv1.CheckReferencesRequest{References: rows})
	requireNoError(t, err)
	loaded, err := service.LoadReferences(ctx, &pollardv1.LoadReferencesRequest{References: rows, Complete: isComplete})
	requireNoError(t, err)
	if isConflict := expected != row.GetAccount(); (len(checked.GetConflicts()) > 0) != isConflict || !slices.Equal(loaded.GetIds(), []uint64{expected}) {
		t.Errorf("{%v} has the conflicts %v and the ids %v, expected account %d and isConflict %t", row, checked.GetConflicts(), loaded.GetIds(), expected, isConflict)
	}
}

func TestLoadKeepsTheAccountOfEachImportedUnicodeForm(t *testing.T) {
	table := exactReferenceTable{"\u00e9": 4, "e\u0301": 8, "a\u0301": 12, "\u00e1": 16}
	// The last two forms are not in the import, so they are one reference.
	forms := []string{"\u00e9", "e\u0301", "a\u0301", "\u00e1", "\u00f3", "o\u0301"}
	for _, test := range []struct {
		imported backend.ImportedReferences
		expected []uint64
	}{
		{table, []uint64{4, 8, 12, 16, 20, 20}},
		// Nothing shows that the import has both forms, so each second one is a conflict.
		{nil, []uint64{4, 4, 12, 12, 20, 20}},
	} {
		runUpgradedCall(t, importedNode{newReservingNode(nil)}, func(ctx context.Context, t *testing.T, ledger *backend.Ledger, service *submission.Service) {
			ledger.Imported = test.imported
			for index, form := range forms {
				row := &pollardv1.AccountReference{Reference: form, Account: uint64(4 * (index + 1))}
				requireLoad(ctx, t, service, row, index == len(table)-1, test.expected[index])
			}
			ledger.Imported = nil
			requireNamedAccounts(ctx, t, ledger, forms, test.expected...)
		})
	}
}

// loadDecomposedForm loads the NFD form of "\u00e9" for account through a node without a table. It returns an error unless that
// form then names expected, as it does before.
func loadDecomposedForm(t *testing.T, node *recordingNode, account, expected uint64) (mismatch error) {
	const form = "e\u0301"
	runUpgradedCall(t, importedNode{node}, func(ctx context.Context, t *testing.T, _ *backend.Ledger, service *submission.Service) {
		response, err := service.LoadReferences(ctx, &pollardv1.LoadReferencesRequest{References: []*pollardv1.AccountReference{{Reference: form, Account: account}}})
		requireNoError(t, err)
		if actual := response.GetIds()[0]; actual != expected {
			mismatch = fmt.Errorf("the reference moved from account %d to %d", expected, actual)
		}
	})
	return mismatch
}

func TestLoadWithoutATableMovesNoReferenceFromOrToALaterAccount(t *testing.T) {
	const importedAccount, laterAccount, createdAccount = 32, 36, 40
	for _, account := range []uint64{importedAccount, laterAccount} {
		node := newReservingNode(nil)
		node.intercept = func(operation *block.Operation, _ receipt.Options) *receipt.Receipt {
			if operation.Kind == block.KindCreateAccount {
				operation.Details.Resolved.Account = createdAccount
			}
			return nil
		}
		runUpgradedCall(t, importedNode{node}, func(ctx context.Context, t *testing.T, ledger *backend.Ledger, service *submission.Service) {
			ledger.Imported = exactReferenceTable{}
			response, err := service.CreateAccounts(ctx, &pollardv1.CreateAccountsRequest{Accounts: []*pollardv1.NewAccount{{Reference: "\u00e9", Unique: true}}})
			requireNoError(t, err)
			requireOutcomes(t, response.GetReceipts(), "FINAL")
		})
		requireNoError(t, loadDecomposedForm(t, node, account, createdAccount))
	}
	requireNoError(t, loadDecomposedForm(t, newReservingNode(map[string]block.AccountID{"\u00e9": laterAccount}), importedAccount, laterAccount))
	requireNoError(t, loadDecomposedForm(t, newReservingNode(map[string]block.AccountID{"\u00e9": importedAccount}), laterAccount, importedAccount))
}

func TestLoadWithoutATableMovesNoReferenceBetweenImportedAccounts(t *testing.T) {
	requireNoError(t, loadDecomposedForm(t, newReservingNode(map[string]block.AccountID{"\u00e9": 4}), 8, 4))
}

func TestCheckReportsEachConflictAndWritesNothing(t *testing.T) {
	node := newReservingNode(map[string]block.AccountID{"\u00e9": 4, "unfinished": 0, "chain": 12})
	node.intercept = func(operation *block.Operation, _ receipt.Options) *receipt.Receipt {
		t.Errorf("the node received %+v, expected no operation", operation)
		return nil
	}
	runUpgradedCall(t, importedNode{node}, func(ctx context.Context, t *testing.T, ledger *backend.Ledger, service *submission.Service) {
		ledger.Imported = exactReferenceTable{"table": 8, "chain": 8}
		request := new(pollardv1.CheckReferencesRequest)
		for _, text := range []string{"free", "table", "e\u0301", "unfinished", "chain"} {
			request.References = append(request.References, &pollardv1.AccountReference{Reference: text, Account: 8})
		}
		response, err := service.CheckReferences(ctx, request)
		expected := &pollardv1.CheckReferencesResponse{
			Ids: []uint64{0, 8, 4, 0, 12}, Conflicts: []uint32{2, 3, 4}, NotImported: []uint32{0, 2, 3}, NeedsUpgrade: true,
		}
		if err != nil || !proto.Equal(response, expected) {
			t.Errorf("got %v, %v, expected %v", response, err, expected)
		}
	})
}

// createPlainAccountDuringOutage returns the receipts of a plain creation of text on shard 0 while failedShard is down.
func createPlainAccountDuringOutage(t *testing.T, node *recordingNode, text string) (receipts []*pollardv1.Receipt) {
	runUpgradedCall(t, degradedNode{node}, func(ctx context.Context, t *testing.T, _ *backend.Ledger, service *submission.Service) {
		response, err := service.CreateAccounts(ctx, &pollardv1.CreateAccountsRequest{Accounts: []*pollardv1.NewAccount{{Reference: text, Placement: new(pollardv1.NewAccount_Shard)}}})
		requireNoError(t, err)
		receipts = response.GetReceipts()
	})
	return receipts
}

func TestPlainCreationDoesNotTakeAnUnreadableReservationOfVersion3(t *testing.T) {
	const plainAccount, uniqueAccount = 12, 16
	text := findReference("float", failedShard)
	for _, isTreasury := range []bool{false, true} {
		node := newReservingNode(map[string]block.AccountID{text: 0})
		node.intercept = func(operation *block.Operation, _ receipt.Options) *receipt.Receipt {
			operation.Details.Resolved.Account = plainAccount
			if operation.ID == reference.DeriveUniqueID(text) {
				operation.Details.Resolved.Account = uniqueAccount
			} else if operation.Details.Treasury {
				return new(receipt.NewRefused(0, receipt.RefusalConflict))
			}
			return nil
		}
		requireOutcomes(t, createPlainAccountDuringOutage(t, node, text), "FINAL")
		runUpgradedCall(t, node, func(ctx context.Context, t *testing.T, ledger *backend.Ledger, service *submission.Service) {
			for _, expected := range []uint64{0, uniqueAccount} {
				if ids, _, err := references.NewDirectory(ledger).FindAccounts(ctx, []string{text}); err != nil || ids[0] != expected {
					t.Errorf("found %v, %v, expected account %d", ids, err, expected)
				}
				response, err := service.CreateAccounts(ctx, &pollardv1.CreateAccountsRequest{Accounts: []*pollardv1.NewAccount{{Reference: text, Unique: true, Treasury: isTreasury}}})
				requireNoError(t, err)
				requireOutcomes(t, response.GetReceipts(), "FINAL")
				if actual, expectedID := response.GetReceipts()[0].GetId(), reference.DeriveUniqueID(text).String(); actual != expectedID {
					t.Errorf("the receipt has the ID %s, expected %s", actual, expectedID)
				}
			}
		})
	}
}

// Until the ID is ordered, the answer may be about a marked plain creation, whose account is not that of the reference.
func TestAcceptedCreationUnderAReservationOfVersion3IsUnknown(t *testing.T) {
	node := newReservingNode(map[string]block.AccountID{"float": 0})
	node.intercept = func(*block.Operation, receipt.Options) *receipt.Receipt {
		return &receipt.Receipt{Status: receipt.StatusAccepted}
	}
	account := &pollardv1.NewAccount{Reference: "float", Unique: true}
	runUpgradedCall(t, node, func(ctx context.Context, t *testing.T, _ *backend.Ledger, service *submission.Service) {
		response, err := service.CreateAccounts(ctx, &pollardv1.CreateAccountsRequest{Accounts: []*pollardv1.NewAccount{account}})
		requireNoError(t, err)
		requireOutcomes(t, response.GetReceipts(), "UNKNOWN")
	})
}

func TestPlainCreationNeedsOnlyItsOwnShard(t *testing.T) {
	requireOutcomes(t, createPlainAccountDuringOutage(t, newReservingNode(nil), findReference("plain", failedShard)), "FINAL")
}

// Version 5 without the marker follows the restore of an earlier backup.
func TestUnnormalizedReferenceOfAnEarlierImportIsFoundInNFC(t *testing.T) {
	const imported, normalForm = "Nguy\u00ea\u0303n", "Nguy\u1ec5n"
	configure := func(config *wire.Config) { config.ActiveVersion = version.V5 }
	runConfiguredCall(t, importedNode{newReservingNode(nil)}, configure, func(ctx context.Context, t *testing.T, ledger *backend.Ledger, service *submission.Service) {
		ledger.Imported = exactReferenceTable{imported: 4}
		directory := references.NewDirectory(ledger)
		requireNoError(t, directory.CheckAnswerable(ctx, []string{imported, "ascii"}))
		_, creationErr := service.CreateAccounts(ctx, &pollardv1.CreateAccountsRequest{Accounts: []*pollardv1.NewAccount{{Reference: normalForm, Unique: true}}})
		for _, err := range []error{creationErr, directory.CheckAnswerable(ctx, []string{"ascii", normalForm})} {
			if connect.CodeOf(err) != connect.CodeFailedPrecondition {
				t.Errorf("before the load, the NFC form gives %v, expected failed_precondition", err)
			}
		}
		if obstacle, err := directory.FindUpgradeObstacle(ctx); err != nil || !strings.Contains(obstacle, "load-references account-ids.csv") {
			t.Errorf("before the load, the obstacle is %q, %v, expected the load", obstacle, err)
		}
		_, err := service.LoadReferences(ctx, &pollardv1.LoadReferencesRequest{References: []*pollardv1.AccountReference{{Reference: imported, Account: 4}}})
		requireNoError(t, err)
		_, err = service.UpgradeReferences(ctx, &pollardv1.UpgradeReferencesRequest{Complete: true})
		requireNoError(t, errors.Join(err, directory.CheckAnswerable(ctx, []string{normalForm, "caf\u00e9"})))
		requireNamedAccounts(ctx, t, ledger, []string{normalForm}, 4)
		if obstacle, err := directory.FindUpgradeObstacle(ctx); err != nil || obstacle != "" {
			t.Errorf("after the load, the obstacle is %q, %v, expected none", obstacle, err)
		}
	})
}

func TestUpgradeGivesEveryFormTheUnfinishedCreationOfVersion3(t *testing.T) {
	const reserved, normalForm, account = "Nguy\u00ea\u0303n", "Nguy\u1ec5n", 12
	earlier := map[string]block.AccountID{reserved: 0}
	node := upgradedNode{newReservingNode(earlier), newReservingNode(earlier)}
	node.intercept = func(operation *block.Operation, _ receipt.Options) *receipt.Receipt {
		if operation.Kind == block.KindCreateAccount {
			operation.Details.Resolved.Account = account
		}
		return nil
	}
	configure := func(config *wire.Config) { config.FirstVersion4Height = testHeight }
	runConfiguredCall(t, node, configure, func(ctx context.Context, t *testing.T, ledger *backend.Ledger, service *submission.Service) {
		_, err := service.UpgradeReferences(ctx, &pollardv1.UpgradeReferencesRequest{References: []string{reserved, "\u212a"}})
		requireNoError(t, err)
		_, err = service.CreateAccounts(ctx, &pollardv1.CreateAccountsRequest{Accounts: []*pollardv1.NewAccount{{Reference: normalForm, Unique: true}}})
		requireNoError(t, err)
		requireNamedAccounts(ctx, t, ledger, []string{reserved, normalForm, "Nguye\u0302\u0303n", "K"}, account, account, account, 0)
	})
}

func TestLoadMakesEveryFormFindAnUnnormalizedReference(t *testing.T) {
	// Each of the first two has its NFC form free. That of the third is the fourth.
	rows := []*pollardv1.AccountReference{
		{Reference: "Nguy\u00ea\u0303n", Account: 4}, {Reference: "\u212a", Account: 8}, {Reference: "\u00ea\u0301", Account: 12}, {Reference: "\u1ebf", Account: 16},
	}
	table := exactReferenceTable{}
	for _, row := range rows {
		table[row.GetReference()] = block.AccountID(row.GetAccount())
	}
	for _, imported := range []backend.ImportedReferences{nil, table} {
		runUpgradedCall(t, importedNode{newReservingNode(nil)}, func(ctx context.Context, t *testing.T, ledger *backend.Ledger, service *submission.Service) {
			ledger.Imported = imported
			expected := []uint64{4, 4, 8, 12, 16}
			if imported == nil { // Nothing shows that the import has both forms, so the fourth row is a conflict.
				expected[4] = 12
			}
			for index, row := range slices.Concat(rows, rows) {
				requireLoad(ctx, t, service, row, index == len(rows)-1, expected[1+index%len(rows)])
			}
			for _, ledger.Imported = range []backend.ImportedReferences{nil, imported} {
				requireNamedAccounts(ctx, t, ledger, []string{"Nguy\u1ec5n", "Nguye\u0302\u0303n", "K", "\u00ea\u0301", "\u1ebf"}, expected...)
			}
		})
	}
}
