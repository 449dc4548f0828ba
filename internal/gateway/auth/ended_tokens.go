package auth

import (
	"slices"
	"time"

	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/rpc"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// replayWindow is how long after a token's end a request may still be the replay of one that the token has authorized. A library
// replays when it finds its connection broken, which takes TCP up to 15 minutes.
const replayWindow = 15 * time.Minute

var errRevokedToken = rpc.MarkRecentRefusal(errUnknownToken)

// revocations has the revoked tokens of one configuration.
type revocations struct {
	names []string
	// seenTimes has, by digest, when this process first saw each revocation. After a restart all of them are recent.
	seenTimes map[string]time.Time
}

func newRevocations(config *wire.Config, previous revocations) revocations {
	next := revocations{names: config.GetRevokedTokenNames(), seenTimes: make(map[string]time.Time)}
	for _, digest := range config.GetRevokedTokenDigests() {
		seenTime, wasSeen := previous.seenTimes[string(digest)]
		if !wasSeen {
			seenTime = time.Now()
		}
		next.seenTimes[string(digest)] = seenTime
	}
	return next
}

// describeUnknownToken returns the error for a token with hash, which the configuration lacks.
func (r revocations) describeUnknownToken(hash tokenHash) error {
	isRecent := slices.ContainsFunc(r.names, func(name string) bool {
		seenTime, isRevoked := r.seenTimes[string(chain.DigestToken(name, hash[:]))]
		return isRevoked && time.Since(seenTime) < replayWindow
	})
	if isRecent {
		return errRevokedToken
	}
	return errUnknownToken
}
