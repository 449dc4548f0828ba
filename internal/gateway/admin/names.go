package admin

import (
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"connectrpc.com/connect/v2"

	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// checkNewNames refuses a name that a change adds and that would not stay one field of one line in a log or a table.
// The chain does not check this, since earlier releases have stored such names.
func checkNewNames(previous, next *wire.Config) error {
	existing := listNames(previous)
	for _, name := range listNames(next) {
		isPrintable := utf8.ValidString(name) && !strings.ContainsFunc(name, func(next rune) bool { return !strconv.IsPrint(next) })
		if (!isPrintable || name != strings.TrimSpace(name)) && !slices.Contains(existing, name) {
			return connect.Errorf(connect.CodeInvalidArgument, "name %.200q has a line break, an invisible character or a space at one end", name)
		}
	}
	return nil
}

func listNames(config *wire.Config) (names []string) {
	for _, token := range config.GetTokens() {
		names = append(names, token.GetName())
	}
	for _, node := range config.GetNodes() {
		names = append(names, node.GetName(), node.GetZone())
	}
	for _, orderer := range config.GetOrderers() {
		names = append(names, orderer.GetName(), orderer.GetZone())
	}
	for _, prover := range config.GetProvers() {
		names = append(names, prover.GetName())
	}
	return names
}
