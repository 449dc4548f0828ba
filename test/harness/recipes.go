package harness

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"
)

var shellBlockPattern = regexp.MustCompile("(?s)```sh\n(.*?)```")

// RunRecipes runs the shell blocks of a page in docs/ as one script against the cluster, and requires that each command
// succeeds. It returns the script's standard output, and the page.
func (c *Cluster) RunRecipes(t testing.TB, name string) (output, page string) {
	t.Helper()
	content, err := os.ReadFile(filepath.Join("..", "..", "docs", name))
	RequireNoError(t, err)
	var script string
	for _, block := range shellBlockPattern.FindAllSubmatch(content, -1) {
		script += string(block[1])
	}
	return c.RunScript(t, script), string(content)
}

// RunScript runs a bash script in which `pollard` calls the cluster, and requires that each command succeeds. It returns
// the script's standard output.
func (c *Cluster) RunScript(t testing.TB, script string) string {
	t.Helper()
	const prelude = `export POLLARD_CLIENT_CONFIG=$1; pollard() { "$0" "$@"; }` + "\n"
	return RunBinary(t, "bash", "-euo", "pipefail", "-c", prelude+script, GetBinary(t), c.GetClientConfigPath()).RequireSuccess(t)
}
