package audit

import (
	"reflect"
	"slices"
	"testing"

	"github.com/pollard-pay/pollard/client"
)

// runWithAlteredAccount audits height after alter has changed the served account at position. It reports whether that differs from the true one.
func runWithAlteredAccount(source *fakeSource, height uint64, position int, alter func(*client.Account)) (isAltered bool, err error) {
	source.alterExport = func(exportHeight uint64, accounts []client.Account) []client.Account {
		if exportHeight == height {
			original := accounts[position]
			alter(&accounts[position])
			isAltered = accounts[position] != original
		}
		return accounts
	}
	_, err = Run(source.t.Context(), source, Options{Height: &height})
	return isAltered, err
}

func newPlainAccount(a *client.Account) client.Account {
	return client.Account{ID: a.ID, Height: a.Height, Asset: a.Asset, Balance: a.Balance, Available: a.Balance, Code: a.Code}
}

func TestEachFieldOfAPlainAccountIsCompared(t *testing.T) {
	source, position := newFakeSource(t, 1), -1
	_, err := source.ExportAccounts(t.Context(), new(uint64(1)), func(accounts []client.Account) error {
		position = slices.IndexFunc(accounts, func(account client.Account) bool { return account == newPlainAccount(&account) })
		return nil
	})
	if err != nil || position < 0 {
		t.Fatalf("the export has no plain account, and the error %v", err)
	}
	for field := range reflect.TypeFor[client.Account]().Fields() {
		_, err := runWithAlteredAccount(source, 1, position, func(account *client.Account) {
			switch value := reflect.ValueOf(account).Elem().FieldByIndex(field.Index); value.Kind() {
			case reflect.Bool:
				value.SetBool(true)
			case reflect.String:
				value.SetString("altered")
			default:
				value.SetUint(value.Uint() + 1)
			}
		})
		// No block has the generation of a read.
		if (err == nil) != (field.Name == "Generation") {
			t.Errorf("with another %s, the audit returns %v", field.Name, err)
		}
	}
}

func TestAccountThatIsServedWithoutItsDetailsFails(t *testing.T) {
	source, alteredCount := newFakeSource(t, 40), 0
	for _, height := range []uint64{3, 10, 40} {
		for position := range len(source.Snapshots[height].Accounts) {
			isAltered, err := runWithAlteredAccount(source, height, position, func(account *client.Account) { *account = newPlainAccount(account) })
			if isAltered != (err != nil) {
				t.Errorf("at height %d and position %d, isAltered is %t and the audit returns %v", height, position, isAltered, err)
			}
			if isAltered {
				alteredCount++
			}
		}
	}
	if alteredCount < 10 {
		t.Errorf("%d accounts have details, expected at least 10", alteredCount)
	}
}
