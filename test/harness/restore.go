package harness

import (
	"fmt"
	"testing"

	"github.com/pollard-pay/pollard/internal/ordering/chain"
)

// FormatReplacementFlag returns the flag of `pollard restore` which asserts that the cluster will never run again.
// The cluster need not be running.
func (c *Cluster) FormatReplacementFlag(t testing.TB) string {
	t.Helper()
	view := chain.View{Config: c.LoadDirectory(t).Genesis.GetConfig()}
	return fmt.Sprint("--replaces-generation=", view.Generation())
}
