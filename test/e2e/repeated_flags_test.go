package e2e

import (
	"strings"
	"testing"

	"github.com/pollard-pay/pollard/test/harness"
)

func TestOperationRefusesTwoValuesOfOneFlag(t *testing.T) {
	t.Parallel()
	harness.ForbidFaults(t)
	for command, expected := range map[string]string{
		"transfer --from 1 --to 2 --to 3 --amount 5":                             `already set to "2"`,
		"transfer --from 1 --to 2 --amount 5 --amount 50":                        `already set to "5"`,
		"account freeze --account 1 --account 2":                                 `already set to "1"`,
		"transfer --from 1 --from 1 --to 2 --amount 5 --timeout 1s --timeout 2s": "missing.json",
		"split --from 1 --credit 2=5 --credit 3=5":                               "missing.json",
	} {
		harness.RunCommand(t, append(strings.Fields(command), "--client-config", "missing.json")...).RequireFailure(t, expected)
	}
}
