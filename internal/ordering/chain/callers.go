package chain

import (
	"crypto/sha256"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// An operation records its token's name as a block.CallerID, which takes one byte for the first 127 names. The
// configuration keeps the names for ever.

// ListCallerNames returns the name of each block.CallerID from 1 on: those that config lists, and then those of its
// other tokens. So the tokens of an earlier release have IDs without a change of the configuration. Whoever removes a
// token must first store the result in CallerNames.
func ListCallerNames(config *wire.Config) []string {
	names := slices.Clip(config.GetCallerNames())
	isListed := make(map[string]bool, len(names))
	for _, name := range names {
		isListed[name] = true
	}
	for _, token := range config.GetTokens() {
		if !isListed[token.GetName()] {
			names = append(names, token.GetName())
		}
	}
	return names
}

// DigestToken identifies a token's name and secret. It is shorter than the token, so a revocation still shrinks the configuration.
func DigestToken(name string, secretHash []byte) []byte {
	digest := sha256.Sum256(slices.Concat(secretHash, []byte(name)))
	return digest[:16]
}

// RemoveTokens returns a copy of config that readers and backups may have. It keeps the tokens' names only.
func RemoveTokens(config *wire.Config) *wire.Config {
	public := proto.CloneOf(config)
	public.CallerNames, public.Tokens, public.RevokedTokenNames = ListCallerNames(config), nil, nil
	return public
}
