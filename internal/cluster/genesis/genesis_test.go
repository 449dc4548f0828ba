package genesis

import (
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const testShardCount = 4

func importText(t *testing.T, text string, options ImportOptions) (*wire.Genesis, string, error) {
	options.ShardCount, options.OutputDirectory, options.Progress = testShardCount, t.TempDir(), io.Discard
	genesis, err := Import(t.Context(), strings.NewReader(text), options)
	return genesis, options.OutputDirectory, err
}

func TestUniformGenesis(t *testing.T) {
	genesis, err := BuildUniform(t.Context(), testShardCount, 10, 7)
	if err != nil || genesis.GetSupply() != 70 || CountAccounts(genesis) != 10 {
		t.Fatalf("got %v, %v, expected 10 accounts with a supply of 70", genesis, err)
	}
	for shard, expected := range []uint64{2, 3, 3, 2} {
		if state, err := LoadState(genesis, "", block.ShardID(shard)); err != nil || state.AccountCount() != expected {
			t.Errorf("shard %d has error %v or not %d accounts", shard, err, expected)
		}
	}
	if _, err := BuildUniform(t.Context(), testShardCount, 4, 1<<61); err == nil {
		t.Error("a supply of 2^63 was accepted")
	}
}

func TestSpreadsheetFilesImportLikeCleanOnes(t *testing.T) {
	const expectedMap = "reference,id\nbank,4\nalice,1\n'=1+1,2\n\"bob, jr\",5\n"
	expectedAccounts := map[block.AccountID]state.Account{4: {Balance: 1_000_000, Treasury: true}, 1: {Balance: 5, FreezeCauses: 1}, 2: {}, 5: {Balance: 7}}
	for _, text := range []string{
		"reference,shard,region,balance,treasury,frozen\nbank,0,,1000000,true,\nalice,,north,5,,true\n=1+1,,south,0,\n\"bob, jr\",,north,7,false\n",
		"\ufeffOpening balances\r\n\r\nBalance;Treasury;Region;Reference;Shard;Is Frozen\r\n1 000 000;TRUE;;bank;0;no\r\n;;;;\r\n5;;North; alice ;;YES\r\n0;;south;=1+1;\r\n7;no;NORTH.;bob, jr;",
		"reference,shard,region,balance,note,held,available,frozen,treasury,currency,status\nbank,0,,1000000,,0,1000000,false,true,EUR,Active\n" +
			"alice,,north,5,,0.00,5,true,false,eur,\n=1+1,,south,0,,,,false,false,EUR,open\n\"bob, jr\",,north,7, ,0,7,false,false,EUR,active\n",
	} {
		genesis, directory, err := importText(t, text, ImportOptions{ExpectedAccounts: new(uint64(4)), ExpectedSupply: new(uint64(1_000_012))})
		if err != nil {
			t.Fatal(err)
		}
		if actual, _ := os.ReadFile(filepath.Join(directory, AccountMapFile)); string(actual) != expectedMap {
			t.Errorf("the account map is %q, expected %q", actual, expectedMap)
		}
		for id, expected := range expectedAccounts {
			state, err := LoadState(genesis, directory, id.Shard(testShardCount))
			if err != nil || state.GetAccount(id.Index(testShardCount)) != expected {
				t.Errorf("account %d has error %v or is not %+v", id, err, expected)
			}
		}
		if err := os.Rename(GetStatePath(directory, 1), GetStatePath(directory, 0)); err != nil {
			t.Fatal(err)
		}
		if _, err := LoadState(genesis, directory, 0); err == nil {
			t.Error("the balances of another shard were accepted")
		}
	}
}

// TestLargeFileKeepsItsOrderAndRegions has several parts, each of which meets the regions in another order.
func TestLargeFileKeepsItsOrderAndRegions(t *testing.T) {
	const rowCount = 200_000
	input, expectedMap := []byte("reference,region,balance\n"), []byte("reference,id\n")
	random, balances := rand.New(rand.NewPCG(1, 1)), make([][]uint64, testShardCount)
	for index := range uint64(rowCount) {
		// Larger regions go to lower shards.
		shard := min(random.IntN(testShardCount), random.IntN(testShardCount))
		input = fmt.Appendf(input, "\"user\n%d\",%s %d,%d\n", index, []string{"region", "REGION"}[random.IntN(2)], shard, index)
		id := block.NewAccountID(block.ShardID(shard), uint64(len(balances[shard])), testShardCount)
		expectedMap, balances[shard] = fmt.Appendf(expectedMap, "\"user\n%d\",%d\n", index, id), append(balances[shard], index)
	}
	genesis, directory, err := importText(t, string(input), ImportOptions{ExpectedAccounts: new(uint64(rowCount))})
	if err != nil {
		t.Fatal(err)
	}
	if actual, _ := os.ReadFile(filepath.Join(directory, AccountMapFile)); string(actual) != string(expectedMap) {
		t.Errorf("the account map of %d bytes differs from the expected one of %d", len(actual), len(expectedMap))
	}
	for shard := range balances {
		state, err := LoadState(genesis, directory, block.ShardID(shard))
		if err != nil {
			t.Fatal(err)
		}
		for index, expected := range balances[shard] {
			if actual := state.GetAccount(uint64(index)).Balance; actual != expected {
				t.Fatalf("account %d of shard %d has balance %d, expected %d", index, shard, actual, expected)
			}
		}
	}
}

func TestInvalidFileNamesItsLineAndCreatesNothing(t *testing.T) {
	const header = "reference,shard,balance\na,0,1\n"
	ignoreNote := ImportOptions{IgnoredColumns: []string{"note"}}
	var manyRows strings.Builder
	for index := range 400_000 {
		fmt.Fprintf(&manyRows, "user-%d,1,1\n", index)
	}
	for _, test := range []struct {
		text, expected string
		options        ImportOptions
	}{
		{text: header + "b,1,1\n\nb,2,1\na,0,1\n", expected: `line 5: reference "b" is a duplicate of line 3`},
		{text: header + "caf\u00e9,1,1\ncafe\u0301,2,1\n", expected: "line 4: reference \"cafe\u0301\" is a duplicate of line 3"},
		{text: header + manyRows.String() + "user-70000,2,1\n", expected: `line 400003: reference "user-70000" is a duplicate of line 70003`},
		{text: header + manyRows.String() + "Sum,0,400001\nb,1,-5\n", expected: `line 400003: reference "Sum" has the sum`},
		{text: header + "b,1,-5\n" + manyRows.String() + "c,1,-6\n", expected: `line 3: balance "-5"`},
		{text: header + "b,1,-5\n", expected: `line 3: balance "-5"`},
		{text: header + "b,1,1.5\n", expected: `line 3: balance "1.5"`},
		{text: header + "b,1,\n", expected: `line 3: balance`},
		{text: header + "b,1,9223372036854775807\n", expected: `line 3: balance "9223372036854775807" overflows`},
		{text: "reference,shard,balance,code\na,0,9,65536\n", expected: `line 2: code "65536"`},
		{text: "reference,shard,balance,max_balance\na,0,9,-1\n", expected: `line 2: max_balance "-1"`},
		{text: header + "b,4,1\n", expected: `line 3: shard "4"`},
		{text: header + ",1,1\n", expected: `line 3: reference`},
		{text: header + "2.54712E+11,1,1\n", expected: `line 3: reference "2.54712E+11" is a number that a spreadsheet has rounded`},
		{text: header + "Total,,1\n", expected: `line 3: shard`},
		{text: header + "Total,,1\n", expected: "if this is a total row"},
		{text: header + "Total,0,1\n", expected: "delete the total row"},
		{text: "reference,shard,balance,note\nu1,0,1,230,\n", expected: "line 2 has 5 fields and the header has 4", options: ignoreNote},
		{text: "reference,shard,balance,note\nu1,0,1,230\nu2,0,5\n", expected: "line 2 has 4 fields and line 3 has 3", options: ignoreNote},
		{text: "reference,shard,balance,note\nu1,0,5" + strings.Repeat("\n,,,", 1<<20) + "\nu2,0,1,230\n", expected: "has 4 fields and line 2 has 3", options: ignoreNote},
		{text: "reference,shard,balance,frozenAt\na,0,9,2020-01-31\n", expected: `unknown column "frozenAt"`},
		{text: "reference,shard,balance,Held (cents)\na,0,9,4\n", expected: `unknown column "Held (cents)"`},
		{text: "reference,shard,balance,wallet_status\na,0,9,frozen\n", expected: `unknown column "wallet_status"`},
		{text: "reference,shard,balance,status,wallet_status\na,0,9,active,frozen\n", expected: `unknown column "wallet_status"`},
		{text: "reference,shard,balance,state,walletState\na,0,9,active,frozen\n", expected: `unknown column "walletState"`},
		{text: "reference,shard,balance,frozen,closed_at\na,0,9,no,2020-01-31\n", expected: `unknown column "closed_at"`},
		{text: "reference,shard,balance,status,status_frozen\na,0,9,active,true\n", expected: `unknown column "status_frozen"`},
		{text: "alice,0,$100\nreference,shard,balance\nzoe,0,100\n", expected: "line 1 may be a data row"},
		{text: "reference,shard,balance,account_active\na,0,9,false\n", expected: `unknown column "account_active"`},
		{text: "reference,shard,balance,amount_pending\na,0,9,4\n", expected: `unknown column "amount_pending"`},
		{text: "reference,shard,balance,available_funds\na,0,9,4\n", expected: `unknown column "available_funds"`},
		{text: "reference,shard,balance,spending_limit\na,0,9,4\n", expected: `unknown column "spending_limit"`},
		{text: "Accounts\nalice,0,700\nreference,shard,balance\nzoe,0,100\n", expected: "line 2 may be a data row, but the header is on line 3"},
		{text: "alice;0;1.700,00\r\nreference;shard;balance;note\r\nzoe;0;100\r\n", expected: "line 1 may be a data row"},
		{text: "reference,shard,balance,note\nu1,0,1,230\nu2,0,5,new\n", expected: "line 2: the balance may continue after the comma", options: ignoreNote},
		{text: "reference,shard,balance,ACCOUNT_CURRENCY\na,0,9,EUR\n", expected: `unknown column "ACCOUNT_CURRENCY"`},
		{text: "reference,shard,balance,state\na,0,9,active\nb,0,9,Frozen\n", expected: `line 3: state "Frozen" cannot be imported`},
		{text: "reference,shard,balance,AMLFrozen\na,0,9,true\n", expected: `unknown column "AMLFrozen"`},
		{text: "reference,shard,balance,KYCStatus\na,0,9,blocked\n", expected: `unknown column "KYCStatus"`},
		{text: "reference,shard,balance,SERVICESTATE\na,0,9,frozen\n", expected: `unknown column "SERVICESTATE"`},
		{text: "reference,shard,balance,ACCTCCY\na,0,9,JPY\n", expected: `unknown column "ACCTCCY"`},
		{text: "reference,shard,balance,walletasset\na,0,9,JPY\n", expected: `unknown column "walletasset"`},
		{text: "reference,shard,balance,state\na,0,9,OnHold\n", expected: `line 2: state "OnHold" cannot be imported`},
		{text: "reference,shard,balance,state\na,0,9,FROZENBYAML\n", expected: `line 2: state "FROZENBYAML" cannot be imported`},
		{text: "reference,shard,balance,frozenflag\na,0,9,1\n", expected: `unknown column "frozenflag"`},
		{text: "reference,shard,balance,holderblocked\na,0,9,1\n", expected: `unknown column "holderblocked"`},
		{text: "reference,shard,balance,status,statusfrozen\na,0,9,active,1\n", expected: `unknown column "statusfrozen"`},
		{text: "reference,shard,balance,state\na,0,9,on hold\n", expected: `line 2: state "on hold" cannot be imported`},
		{text: "reference,shard,balance,state\na,0,9,Frozen.\n", expected: `line 2: state "Frozen." cannot be imported`},
		{text: "reference,shard,balance,daily_debit_limit,note\nu1,0,9,1,500\nu2,0,9,70\n", expected: "line 2 has 5 fields and line 3 has 4", options: ignoreNote},
		{text: "reference,shard,balance,overdraft_limit,note\nu1,0,9,1,500\nu2,0,9,70\n", expected: "line 2 has 5 fields and line 3 has 4", options: ignoreNote},
		{text: "reference,shard,balance,frozen\na,0,1,maybe\n", expected: `line 2: frozen "maybe"`},
		{text: "reference,shard,balance,Held\na,0,9,0\nb,0,9,4\n", expected: `line 3: held "4" cannot be imported`},
		{text: "reference,shard,balance,available\na,0,9,5\n", expected: `line 2: available "5" differs from the balance`},
		{text: "reference,shard,balance,overdrawn\na,0,0,5\n", expected: `line 2: overdrawn "5" cannot be imported`},
		{text: "reference,shard,balance,IsBlocked\na,0,9,yes\n", expected: `line 2: blocked "yes" cannot be imported`},
		{text: "reference,shard,balance,status\na,0,9,frozen\n", expected: `line 2: status "frozen" cannot be imported`},
		{text: "reference,shard,balance,active\na,0,9,0\n", expected: `line 2: active "0" cannot be imported`},
		{text: "reference,shard,balance,currency\na,0,9,EUR\nb,0,9,USD\n", expected: `line 3: currency "USD" differs from "EUR" on line 2`},
		// The empty rows put the second account into another part.
		{text: "reference,shard,balance,currency\na,0,9,EUR" + strings.Repeat("\n,,,", 1<<20) + "\n" + "b,0,9,USD\n", expected: `currency "USD" differs from "EUR" on line 2`},
		{text: "reference,shard,balance,Dr/Cr\na,0,9,\nb,0,3,Dr\n", expected: `line 3: the unknown column "Dr/Cr" has the value "Dr"`},
		{text: "reference,balance,,shard\na,9,Dr,0\n", expected: `the unknown column "column 3"`},
		{text: "reference,shard,balance,state\na,0,9,sanctioned\n", expected: `line 2: state "sanctioned" cannot be imported`},
		{text: "reference,shard,balance,+/-,#\na,0,9,-,1\n", expected: `unknown column "+/-"`, options: ImportOptions{IgnoredColumns: []string{"#"}}},
		{text: header, expected: `the column "balance" is required`, options: ImportOptions{IgnoredColumns: []string{"Balance"}}},
		{text: header, expected: `the header has no column "note"`, options: ImportOptions{IgnoredColumns: []string{"note"}}},
		{text: header + "b,0,0.00\nc,0,2500.00\n", expected: `line 4: balance "2500.00" has decimal places`, options: ImportOptions{Scale: 2}},
		{text: "reference;shard;balance;max_balance\na;0;9;1.000,00\n", expected: `max_balance "1.000,00" has decimal places`, options: ImportOptions{Scale: 2}},
		{text: header + "b\x00,0,1\n", expected: "line 3: reference \"b\\x00\" has a NUL"},
		{text: "reference,balance\na,1\n", expected: "neither a shard nor a region"},
		{text: "reference,shard,balance\n", expected: "0 accounts"},
		{text: header, expected: "1 accounts, expected 2", options: ImportOptions{ExpectedAccounts: new(uint64(2))}},
		{text: header, expected: "sum to 1, expected 2", options: ImportOptions{ExpectedSupply: new(uint64(2))}},
	} {
		_, directory, err := importText(t, test.text, test.options)
		if entries, _ := os.ReadDir(directory); err == nil || !strings.Contains(err.Error(), test.expected) || len(entries) > 0 {
			t.Errorf("got error %v and files %v, expected %q and none", err, entries, test.expected)
		}
	}
}

func TestImportNamesWhatItLeavesOut(t *testing.T) {
	var progress strings.Builder
	_, err := Import(t.Context(), strings.NewReader("reference,E-Mail,shard,balance,currency,frozen,note,\na,x,0,1,EUR,1,y,\n"),
		ImportOptions{ShardCount: 1, IgnoredColumns: []string{"E-Mail", "note"}, OutputDirectory: t.TempDir(), Progress: &progress})
	for _, expected := range []string{`Ignoring the columns ["E-Mail" "note"]`, `currency "EUR"`, "1 frozen"} {
		if err != nil || !strings.Contains(progress.String(), expected) {
			t.Errorf("got error %v and output %q, expected %q", err, &progress, expected)
		}
	}
}

func TestNamedColumnsAreIgnored(t *testing.T) {
	for text, ignored := range map[string]string{
		"reference,shard,balance,branch\na,0,1,230\nb,0,5,\n":                                                                               "Branch",
		"Accounts,,\nExported,on,2020-01-31\nreference,shard,balance,status,status_changed_at\na,0,6,active,2020-01-31\n":                   "status_changed_at",
		"reference,shard,balance,note\na,0,1,new\nb,0,5\n":                                                                                  "note",
		"reference,shard,balance,state\na,0,1,Schleswig-Holstein\nb,0,5,Household\n":                                                        "state",
		"reference;shard;balance;branch\na;0;1;230\nb;0;5\n":                                                                                "branch",
		"reference,shard,balance,frozen,frozen_reason,account_holder,threshold\na,0,6,yes,fraud,Ann,5\n":                                    "frozen_reason account_holder threshold",
		"REFERENCE,SHARD,BALANCE,FROZEN,FROZENREASON,CARDHOLDER,LASTSTATEMENT,HOUSEHOLD_ID,MONTHLY_SPENDING\na,0,6,yes,fraud,Ann,May,7,8\n": "frozenreason cardholder laststatement household_id monthly_spending",
		"reference,shard,balance,overdraft_limit,daily_debit_limit\na,0,1,0,500\nb,0,2,,500\nc,0,3\n":                                       "",
		"reference,shard,overdraft_limit,daily_debit_limit,balance\na,0,100,500,1\nb,0,100,500,5\n":                                         "",
	} {
		if genesis, _, err := importText(t, text, ImportOptions{IgnoredColumns: strings.Fields(ignored)}); err != nil || genesis.GetSupply() != 6 {
			t.Errorf("%q has supply %d and error %v, expected 6", text, genesis.GetSupply(), err)
		}
	}
}

func TestThreeDigitColumnAfterBalanceIsAcceptedIfUnambiguous(t *testing.T) {
	const rows = "reference,shard,balance,branch\na,0,1,230\n"
	for text, options := range map[string]ImportOptions{rows: {ExpectedSupply: new(uint64(1))}, rows + "b,0,1000,231\n": {}} {
		options.IgnoredColumns = []string{"branch"}
		if _, _, err := importText(t, text, options); err != nil {
			t.Errorf("%q: %v", text, err)
		}
	}
}

func FuzzImport(f *testing.F) {
	f.Add("reference,shard,region,balance,treasury\na,0,,1,yes\nb,,north,2,\n")
	f.Fuzz(func(t *testing.T, text string) {
		genesis, directory, err := importText(t, text, ImportOptions{})
		for shard := block.ShardID(0); err == nil && shard < testShardCount; shard++ {
			if _, err := LoadState(genesis, directory, shard); err != nil || genesis.GetSupply() > block.MaxAmount {
				t.Fatalf("an accepted file has supply %d and error %v", genesis.GetSupply(), err)
			}
		}
	})
}
