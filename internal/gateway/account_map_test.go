package gateway

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/pollard-pay/pollard/internal/cluster/genesis"
	"github.com/pollard-pay/pollard/internal/gateway/backend"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/tools/referenceload"
)

// interceptedCluster is one connection. It calls afterCall after each attempt, and repeats those that are unavailable.
type interceptedCluster struct {
	connection *connect.Client
	afterCall  func()
}

func (c interceptedCluster) Call(ctx context.Context, request func(context.Context, *connect.Client) error) error {
	for {
		err := request(ctx, c.connection)
		c.afterCall()
		if connect.CodeOf(err) != connect.CodeUnavailable || ctx.Err() != nil {
			return err
		}
	}
}

// newServingNode returns a recordingNode that also has the methods that a server needs.
func newServingNode() *recordingNode {
	node := newReservingNode(nil)
	node.Node = new(fakeNode)
	return node
}

func loadReferenceFile(t *testing.T, node backend.Node, content string, afterCall func()) error {
	f := newFixtureWithoutServer(t, node)
	f.startServer(t)
	loader := referenceload.Loader{Cluster: interceptedCluster{f.dialGRPC("admin"), afterCall}, Genesis: node.Genesis(), Progress: io.Discard, Timeout: 10 * time.Second}
	_, err := loader.Load(t.Context(), strings.NewReader(content))
	return err
}

// genesisNode lacks the table of imported references.
type genesisNode struct {
	*recordingNode
	genesis *wire.Genesis
}

func (n genesisNode) Genesis() *wire.Genesis { return n.genesis }

// importAccountMap returns the genesis and the account-ids.csv of an import, with references that are escaped, quoted and not in NFC.
func importAccountMap(t *testing.T) (*wire.Genesis, string) {
	const accounts = "reference,shard,balance\nalice,0,5\nbob,1,5\n=sum,1,5\n'quote,2,5\n\"a, \"\"b\"\"\",2,5\ne\u0301,3,5\n"
	options := genesis.ImportOptions{ShardCount: testShardCount, OutputDirectory: t.TempDir(), Progress: io.Discard}
	imported, err := genesis.Import(t.Context(), strings.NewReader(accounts), options)
	requireNoError(t, err)
	imported.Config = &wire.Config{ActiveVersion: version.Max}
	accountMap, err := os.ReadFile(filepath.Join(options.OutputDirectory, genesis.AccountMapFile))
	requireNoError(t, err)
	return imported, string(accountMap)
}

func swapAliceAndBob(accountMap string) string {
	return strings.NewReplacer("alice", "bob", "bob", "alice").Replace(accountMap)
}

func loadAccountMap(t *testing.T, imported *wire.Genesis, content string) error {
	return loadReferenceFile(t, genesisNode{newServingNode(), imported}, content, func() {})
}

func TestOnlyTheAccountMapCompletesAnImportWithoutTheTable(t *testing.T) {
	imported, accountMap := importAccountMap(t)
	lines := slices.Collect(strings.Lines(accountMap))
	slices.Reverse(lines[1:])
	for name, content := range map[string]string{
		"unchanged":          accountMap,
		"reordered":          strings.Join(lines, ""),
		"repeated row":       accountMap + lines[1],
		"other Unicode form": strings.ReplaceAll(accountMap, "e\u0301", "\u00e9"),
		"later account":      accountMap + "carol,40\n",
	} {
		if err := loadAccountMap(t, imported, content); err != nil {
			t.Errorf("%s: the load returns %v, expected no error", name, err)
		}
	}
	const expected = "nothing was loaded: the file gives the imported accounts other references"
	for name, content := range map[string]string{"swapped": swapAliceAndBob(accountMap), "renamed": strings.ReplaceAll(accountMap, "alice", "0711")} {
		if err := loadAccountMap(t, imported, content); !strings.HasPrefix(fmt.Sprint(err), expected) {
			t.Errorf("%s: the load returns %v, expected %q", name, err, expected)
		}
	}
}
