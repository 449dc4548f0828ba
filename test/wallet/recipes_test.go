package wallet

import (
	"strings"
	"testing"

	"github.com/pollard-pay/pollard/test/harness"
)

// TestWalletRecipes runs docs/recipes.md, and requires the output that the page shows.
func TestWalletRecipes(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Accounts: 8, Shards: assetShardCount, Arguments: []string{"--asset=PHP", "--scale=2"}})
	output, page := cluster.RunRecipes(t, "recipes.md")
	blocks := textBlockPattern.FindAllStringSubmatch(page, -1)
	if len(blocks) == 0 {
		t.Fatal("the page shows no output")
	}
	for _, expected := range blocks {
		if !strings.Contains(output, expected[1]) {
			t.Errorf("the recipes print %s, expected %s", output, expected[1])
		}
	}
	if count := strings.Count(output, "account_frozen"); count != 1 {
		t.Errorf("the recipes print account_frozen %d times, expected once: %s", count, output)
	}
}
