// Package operations tests what an operator does, on real processes: deployment, cluster changes and backups.
package operations

import (
	"testing"

	"github.com/pollard-pay/pollard/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }
