package admin

import (
	"bytes"
	"fmt"
	"strings"

	"connectrpc.com/connect/v2"

	"github.com/pollard-pay/pollard/internal/cluster/discovery"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// commitReferencesHash sets config.ReferencesHash to the hash of the nodes' tables of imported references. Those must all agree:
// a majority could have downloaded the same wrong table.
func commitReferencesHash(config *wire.Config, processes map[string]discovery.Process) error {
	var agreed []byte
	var descriptions []string
	isUnanimous := true
	for _, node := range config.GetNodes() {
		report := processes[node.GetName()].Host
		if report.GetIsHashingReferences() {
			return connect.Errorf(connect.CodeUnavailable,
				"%s has not yet read all of balances/references: repeat the call, after replacing that file if the node's log calls it damaged", node.GetName())
		}
		if hash := report.GetReferencesHash(); len(hash) > 0 {
			isUnanimous = isUnanimous && (agreed == nil || bytes.Equal(hash, agreed))
			agreed, descriptions = hash, append(descriptions, fmt.Sprintf("%s has %x", node.GetName(), hash))
		}
	}
	if !isUnanimous {
		return connect.Errorf(connect.CodeFailedPrecondition,
			"the upgrade cannot be finished yet: the nodes' files balances/references differ in their SHA-256 hashes (%s): "+
				"give each node the file that the import wrote, and restart it", strings.Join(descriptions, ", "))
	}
	config.ReferencesHash = agreed
	return nil
}
