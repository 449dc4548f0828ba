package genesis

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/pollard-pay/pollard/internal/platform/disk"
)

// importReferences imports the accounts user-0 to user-(rowCount-1), and returns their table and its directory.
func importReferences(t testing.TB, rowCount int) (*ReferenceTable, string) {
	input := []byte("reference,shard,balance\n")
	for index := range rowCount {
		input = fmt.Appendf(input, "user-%d,%d,5\n", index, index%testShardCount)
	}
	options := ImportOptions{ShardCount: testShardCount, OutputDirectory: t.TempDir(), Progress: io.Discard}
	genesis, err := Import(t.Context(), strings.NewReader(string(input)), options)
	if err != nil {
		t.Fatal(err)
	}
	table, err := OpenReferences(genesis, options.OutputDirectory)
	if err != nil || table == nil {
		t.Fatalf("got table %v and error %v, expected a table", table, err)
	}
	return table, options.OutputDirectory
}

func TestReferenceTableMatchesTheAccountMap(t *testing.T) {
	table, directory := importReferences(t, 3000)
	accountMap, err := os.ReadFile(filepath.Join(directory, AccountMapFile))
	if err != nil {
		t.Fatal(err)
	}
	for _, row := range append(strings.Fields(string(accountMap))[1:], "user-3000,0", "USER-1,0") {
		reference, expected, _ := strings.Cut(row, ",")
		if account, err := table.FindAccount(reference); err != nil || fmt.Sprint(uint64(account)) != expected {
			t.Fatalf("reference %q has account %d and error %v, expected %s", reference, account, err, expected)
		}
	}
}

func TestReferenceTableHasTheNFCForm(t *testing.T) {
	options := ImportOptions{ShardCount: testShardCount, OutputDirectory: t.TempDir(), Progress: io.Discard}
	genesis, err := Import(t.Context(), strings.NewReader("reference,shard,balance\nNguy\u00ea\u0303n,1,5\n"), options)
	if err != nil {
		t.Fatal(err)
	}
	table, err := OpenReferences(genesis, options.OutputDirectory)
	if err != nil {
		t.Fatal(err)
	}
	if account, err := table.FindAccount("Nguy\u1ec5n"); err != nil || account == 0 {
		t.Errorf("the NFC form has account %d and error %v, expected the imported account", account, err)
	}
}

// A reference that is wrongly reported as unused would get a second account.
func TestDamagedReferenceTableNeverHidesAnAccount(t *testing.T) {
	const rowCount = 100
	for name, damage := range map[string]func([]byte) []byte{
		"flipped bit": func(content []byte) []byte { content[70*referenceRecordBytes] ^= 1; return content },
		"truncation":  func(content []byte) []byte { return content[:len(content)-1] },
		"misplaced record": func(content []byte) []byte {
			copy(content, content[referenceRecordBytes:][:referenceRecordBytes])
			return content
		},
	} {
		table, directory := importReferences(t, rowCount)
		path := filepath.Join(directory, BalancesDirectory, referencesFile)
		content, err := os.ReadFile(path)
		if err = errors.Join(err, os.WriteFile(path, damage(content), 0o600)); err != nil {
			t.Fatal(err)
		}
		errorCount := 0
		for index := range rowCount {
			if account, err := table.FindAccount(fmt.Sprint("user-", index)); errors.Is(err, disk.ErrCorrupt) {
				errorCount++
			} else if err != nil || account == 0 {
				t.Fatalf("%s: user-%d has account %d and error %v", name, index, account, err)
			}
		}
		if errorCount == 0 {
			t.Errorf("%s is not detected", name)
		}
	}
}

func BenchmarkFindAccount(b *testing.B) {
	for _, rowCount := range []int{10_000, 40_000_000} {
		b.Run(fmt.Sprintf("accounts=%d", rowCount), func(b *testing.B) {
			table, _ := importReferences(b, rowCount)
			for b.Loop() {
				if account, err := table.FindAccount(fmt.Sprint("user-", rand.IntN(rowCount))); err != nil || account == 0 {
					b.Fatalf("got account %d and error %v", account, err)
				}
			}
		})
	}
}

func TestFailedSystemCallIsNoDamageOfTheReferenceTable(t *testing.T) {
	table, _ := importReferences(t, 10)
	if err := table.file.Close(); err != nil {
		t.Fatal(err)
	}
	if _, err := table.FindAccount("user-1"); !errors.Is(err, os.ErrClosed) || errors.Is(err, disk.ErrCorrupt) {
		t.Errorf("error is %v, expected only %v", err, os.ErrClosed)
	}
}
