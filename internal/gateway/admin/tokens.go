package admin

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"slices"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/gateway/auth"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/rpc"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// maxRevokedTokenNames is the number of later revocations after which a token is forgotten.
const maxRevokedTokenNames = 256

// maxCreatorLimits bounds the buckets that a call is counted in, beside its own.
const maxCreatorLimits = 8

// maxPayerRanges keeps the check of an operation's payer at ten comparisons.
const maxPayerRanges = 1024

const (
	// maxRevocationDelay has a margin for a node whose monotonic clock is slower than this one's.
	maxRevocationDelay    = auth.MaxTokenStaleness * 21 / 20
	revocationPollTimeout = time.Second
)

// GenerateSecret returns the text of a new token, and the hash that the chain stores.
func GenerateSecret() (secret string, hash []byte) {
	secret = rand.Text()
	sum := sha256.Sum256([]byte(secret))
	return secret, sum[:]
}

// CreateToken implements pollard.v1.AdminService.
func (s *Service) CreateToken(ctx context.Context, request *pollardv1.CreateTokenRequest) (*pollardv1.CreateTokenResponse, error) {
	response := new(pollardv1.CreateTokenResponse)
	token, err := s.parseToken(request.GetToken())
	if err != nil {
		return nil, err
	}
	caller, grant := auth.GetCaller(ctx), auth.NewGrant(token)
	if err := checkWithinCaller(caller, token); err != nil {
		return nil, err
	}
	if caller.IsOutlivedBy(grant) {
		return nil, connect.Errorf(connect.CodePermissionDenied, "token %q expires at %s, so expiresAt must be at most that", caller.Name, caller.FormatExpiry())
	}
	if limit := token.GetRateLimit(); caller.RateLimit != 0 && (limit == 0 || limit > caller.RateLimit) && !caller.IsUnrestricted() {
		return nil, connect.Errorf(connect.CodePermissionDenied, "token %q has a rate limit, so rateLimit must be 1 to %d", caller.Name, caller.RateLimit)
	}
	creatorLimits := listCreatorLimits(caller)
	if len(creatorLimits) > maxCreatorLimits {
		return nil, connect.Errorf(connect.CodePermissionDenied, "token %q shares the rate limits of %d creators, and can create no further token", caller.Name, maxCreatorLimits)
	}
	token.Hash = request.GetSecretHash()
	if len(token.Hash) == 0 {
		response.Secret, token.Hash = GenerateSecret()
	}
	// A repeated creation is not recorded as a no-op call, with which a token could delay its own revocation.
	_, err = s.stepTarget(ctx, newTokenTarget(token.GetName()), "create token "+token.GetName(), func(config *wire.Config) (bool, error) {
		if len(token.GetPayers()) == 0 && !request.GetToken().GetAllPayers() && chain.GetActiveVersion(config) >= version.V6 {
			return false, connect.NewError(connect.CodeInvalidArgument, "payers is empty, expected at least one range, or allPayers for a token that may debit every account")
		}
		if chain.GetActiveVersion(config) >= version.V6 {
			token.CreatorLimits = creatorLimits
		}
		return false, addToken(config, token, caller, request)
	})
	return response, err
}

// listCreatorLimits returns the rate limits that a token of caller shares.
func listCreatorLimits(caller *auth.Caller) (limits []*wire.CreatorLimit) {
	if caller.IsUnrestricted() {
		return nil
	}
	for token := new(caller.GetAdmissionToken()); token != nil && token.RateLimit > 0; token = token.Creator {
		limits = append(limits, &wire.CreatorLimit{Name: token.Name, RateLimit: token.RateLimit})
	}
	return limits
}

// isSameRequest ignores CreatorLimits, which depend on the caller and the cluster version.
func isSameRequest(stored, requested *wire.TokenConfig) bool {
	requested = proto.CloneOf(requested)
	requested.CreatorLimits = stored.GetCreatorLimits()
	return proto.Equal(stored, requested)
}

// addToken does nothing if config has token already.
func addToken(config *wire.Config, token *wire.TokenConfig, caller *auth.Caller, request *pollardv1.CreateTokenRequest) error {
	for _, other := range config.GetTokens() {
		switch {
		case isSameRequest(other, token):
			return nil
		case other.GetName() == token.GetName():
			return connect.Errorf(connect.CodeAlreadyExists, "token %q already exists", token.GetName())
		case bytes.Equal(other.GetHash(), token.GetHash()):
			return connect.Errorf(connect.CodeAlreadyExists, "secretHash is that of token %q", other.GetName())
		}
	}
	// A paused node may run a creation that its caller has long since repeated on another node.
	if slices.ContainsFunc(config.GetRevokedTokenDigests(), func(digest []byte) bool {
		return bytes.Equal(digest, chain.DigestToken(token.GetName(), token.GetHash()))
	}) {
		return connect.Errorf(connect.CodeFailedPrecondition, "token %q with this secretHash is revoked: use a new secret", token.GetName())
	}
	if !caller.IsUnrestricted() && slices.Contains(config.GetCallerNames(), token.GetName()) {
		return connect.Errorf(connect.CodePermissionDenied,
			"operations are recorded under the revoked token %q, so only an admin token without payers or an expiry can reuse that name", token.GetName())
	}
	// No request with isNewSecret has created a token before cluster version 4, so it cannot be a copy of such a creation.
	if len(request.GetSecretHash()) > 0 && !request.GetIsNewSecret() && slices.Contains(config.GetVersion3RevokedTokenNames(), token.GetName()) {
		return connect.Errorf(connect.CodeFailedPrecondition,
			"token %q was revoked before cluster version 4, possibly with this secretHash: generate another secret and set isNewSecret, as this release's 'pollard token create' does", token.GetName())
	}
	config.Tokens = append(config.Tokens, token)
	// With the name stored now, the revocation only shrinks the configuration, and cannot exceed its size limit.
	config.CallerNames = chain.ListCallerNames(config)
	return nil
}

func (s *Service) parseToken(public *pollardv1.Token) (*wire.TokenConfig, error) {
	token := &wire.TokenConfig{Name: public.GetName(), Scopes: public.GetScopes(), RateLimit: public.GetRateLimit()}
	if count := len(public.GetPayers()); count > maxPayerRanges {
		return nil, connect.Errorf(connect.CodeInvalidArgument, "payers has %d ranges, above the limit of %d", count, maxPayerRanges)
	}
	if public.GetAllPayers() && len(public.GetPayers()) > 0 {
		return nil, connect.NewError(connect.CodeInvalidArgument, "payers and allPayers are both set, expected one of them")
	}
	for index, payers := range public.GetPayers() {
		first, last := payers.GetFirst(), cmp.Or(payers.GetLast(), payers.GetFirst())
		if first == 0 || first > last {
			return nil, connect.Errorf(connect.CodeInvalidArgument, "payers[%d] is %d-%d, expected ascending account IDs from 1", index, first, last)
		}
		token.Payers = append(token.Payers, &wire.AccountRange{First: first, Last: last})
	}
	token.Payers = auth.MergeRanges(token.Payers)
	if expiry := public.GetExpiresAt(); expiry != nil {
		if !expiry.IsValid() || !expiry.AsTime().After(s.chain.LedgerTime().Time()) {
			return nil, connect.Errorf(connect.CodeInvalidArgument, "expiresAt %s is not in the future", expiry.AsTime().Format(time.RFC3339))
		}
		token.ExpiresAt = expiry.AsTime().UnixMicro()
	}
	return token, nil
}

func buildToken(token *wire.TokenConfig) *pollardv1.Token {
	public := &pollardv1.Token{Name: token.GetName(), Scopes: token.GetScopes(), RateLimit: token.GetRateLimit(), AllPayers: len(token.GetPayers()) == 0}
	for _, payers := range token.GetPayers() {
		public.Payers = append(public.Payers, &pollardv1.AccountRange{First: payers.GetFirst(), Last: payers.GetLast()})
	}
	if token.GetExpiresAt() != 0 {
		public.ExpiresAt = timestamppb.New(time.UnixMicro(token.GetExpiresAt()))
	}
	return public
}

func checkWithinCaller(caller *auth.Caller, token *wire.TokenConfig) error {
	if err := caller.CheckIncludes(auth.NewGrant(token)); err != nil {
		return connect.Errorf(connect.CodePermissionDenied, "token %q has %v, which the calling token %q does not have", token.GetName(), err, caller.Name)
	}
	return nil
}

func isUnrestricted(token *wire.TokenConfig) bool {
	grant := auth.NewGrant(token)
	return grant.IsUnrestricted()
}

// ListTokens implements pollard.v1.AdminService.
func (s *Service) ListTokens(ctx context.Context, _ *pollardv1.ListTokensRequest) (*pollardv1.ListTokensResponse, error) {
	view, err := s.readCurrentView(ctx)
	if err != nil {
		return nil, err
	}
	response := new(pollardv1.ListTokensResponse)
	for _, token := range view.Config.GetTokens() {
		response.Tokens = append(response.Tokens, buildToken(token))
	}
	return response, nil
}

// RevokeToken implements pollard.v1.AdminService.
func (s *Service) RevokeToken(ctx context.Context, request *pollardv1.RevokeTokenRequest) (*pollardv1.ChangeResponse, error) {
	if size := len(request.GetName()); size > chain.MaxNameBytes {
		return nil, connect.Errorf(connect.CodeNotFound, "name has %d bytes, and a token's name at most %d", size, chain.MaxNameBytes)
	}
	var notFoundErr error
	response, err := s.changeTarget(ctx, newTokenTarget(request.GetName()), "revoke token "+request.GetName(), func(config *wire.Config) error {
		token, err := findMember(config.GetTokens(), "token", request.GetName())
		notFoundErr = nil
		if err != nil {
			if !slices.Contains(config.GetRevokedTokenNames(), request.GetName()) {
				notFoundErr = err
			}
			return nil // An unknown name makes a no-op call too, so that an abandoned creation cannot follow.
		}
		if err := checkWithinCaller(auth.GetCaller(ctx), token); err != nil {
			return err
		}
		config.CallerNames = chain.ListCallerNames(config)
		names := append(removeElement(config.GetRevokedTokenNames(), token.GetName()), token.GetName())
		config.Tokens, config.RevokedTokenNames = removeElement(config.GetTokens(), token), names[max(len(names)-maxRevokedTokenNames, 0):]
		digests := config.GetRevokedTokenDigests()
		config.RevokedTokenDigests = append(digests[max(len(digests)+1-maxRevokedTokenNames, 0):], chain.DigestToken(token.GetName(), token.GetHash()))
		if isUnrestricted(token) && !slices.ContainsFunc(config.GetTokens(), isUnrestricted) {
			return connect.Errorf(connect.CodeFailedPrecondition,
				"token %q is the last with the admin scope and neither payers nor an expiry: create another first", request.GetName())
		}
		return nil
	})
	if err := cmp.Or(err, notFoundErr); err != nil {
		return nil, err
	}
	response.PendingMicros = uint64(s.waitForNodes(ctx, response.GetConfigVersion(), maxRevocationDelay).Microseconds())
	return response, nil
}

// waitForNodes waits until each node has the committed configVersion, or else must have stopped submitting, which is after maxDelay.
// If the deadline of ctx comes first, it returns the rest of that time.
func (s *Service) waitForNodes(ctx context.Context, configVersion uint64, maxDelay time.Duration) time.Duration {
	endTime, awaited := time.Now().Add(maxDelay), slices.Clone(s.chain.View().Config.GetNodes())
	ctx, cancel := context.WithTimeout(ctx, rpc.ComputeTimeout(ctx, maxDelay))
	defer cancel()
	for startTime := time.Now(); ; {
		// The only error is the end of the context.
		reports, _ := rpc.AwaitValue(ctx, func(done func([]*wire.ReplicaReport)) { s.node.GetReplicaReports(revocationPollTimeout, done) })
		for _, report := range reports {
			if report.GetConfigVersion() >= configVersion {
				awaited = slices.DeleteFunc(awaited, func(node *wire.NodeConfig) bool { return node.GetName() == report.GetNode() })
			}
		}
		if len(awaited) == 0 {
			return 0
		}
		select {
		case <-time.After(time.Millisecond + time.Since(startTime)/16): // The first polls usually succeed.
		case <-ctx.Done():
			return max(time.Until(endTime), 0)
		}
	}
}
