// Package wallet tests the wallet operations and the client commands on real processes. It is apart from package e2e
// because go test's timeout applies to each package, and together they approach it on 2 cores.
package wallet

import (
	"testing"

	"github.com/pollard-pay/pollard/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }
