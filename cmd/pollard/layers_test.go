package main

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

// layers lists the packages from the bottom up. A package belongs to its longest listed prefix, and may import its own
// layer and those before it.
var layers = [][]string{
	{"api"},
	{"internal/platform", "internal/cluster/pki", "internal/cluster/discovery", "internal/gateway/codec", "internal/tools/csv"},
	{"internal/ledger", "internal/platform/transport"},
	{"internal/ordering", "internal/ledger/evidence", "internal/ledger/ledgertest", "internal/cluster/placement"},
	{"internal/prover", "internal/history"},
	{"internal/shard"},
	{"internal/history/uploader", "internal/history/substitution", "internal/history/locationtest"},
	{"internal/node"},
	{"internal/gateway"},
	{"client"},
	{"internal/cluster"},
	{"internal/tools"},
	{"cmd"},
}

// findLayer returns -1 for a package that layers does not list.
func findLayer(path string) int {
	for ; path != ""; path = path[:max(0, strings.LastIndex(path, "/"))] {
		if index := slices.IndexFunc(layers, func(layer []string) bool { return slices.Contains(layer, path) }); index >= 0 {
			return index
		}
	}
	return -1
}

func TestImportsPointDownTheLayers(t *testing.T) {
	const module = "github.com/pollard-pay/pollard/"
	command := exec.CommandContext(t.Context(), "go", "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`, "./api/...", "./client/...", "./cmd/...", "./internal/...")
	command.Dir = repositoryRoot
	output, err := command.Output()
	if err != nil || len(output) == 0 {
		t.Fatalf("go list printed %d bytes, with error %v", len(output), err)
	}
	for line := range strings.Lines(string(output)) {
		paths := strings.Fields(line)
		importer := strings.TrimPrefix(paths[0], module)
		if findLayer(importer) < 0 {
			t.Errorf("%s belongs to no layer", importer)
		}
		for _, path := range paths[1:] {
			if imported, isOwn := strings.CutPrefix(path, module); isOwn && findLayer(imported) > findLayer(importer) {
				t.Errorf("%s imports %s, which is in a higher layer", importer, imported)
			}
		}
	}
}
