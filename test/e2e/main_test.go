// Package e2e tests the pollard binary as real processes.
package e2e

import (
	"testing"

	"github.com/pollard-pay/pollard/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }
