package admin

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"slices"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/wire"
)

// maxRevokedTokenNames is the number of later revocations after which a repeated one reports an unknown token.
const maxRevokedTokenNames = 256

// GenerateSecret returns the text of a new token, and the hash that the chain stores.
func GenerateSecret() (secret string, hash []byte) {
	secret = rand.Text()
	sum := sha256.Sum256([]byte(secret))
	return secret, sum[:]
}

// CreateToken implements pollard.v1.AdminService.
func (s *Service) CreateToken(ctx context.Context, request *pollardv1.CreateTokenRequest) (*pollardv1.CreateTokenResponse, error) {
	response := new(pollardv1.CreateTokenResponse)
	token := &wire.TokenConfig{
		Name: request.GetToken().GetName(), Scopes: request.GetToken().GetScopes(), RateLimit: request.GetToken().GetRateLimit(),
		Hash: request.GetSecretHash(),
	}
	if len(token.Hash) == 0 {
		response.Secret, token.Hash = GenerateSecret()
	}
	_, err := s.changeConfig(ctx, "create token "+token.GetName(), func(config *wire.Config) error {
		for _, other := range config.GetTokens() {
			switch {
			case proto.Equal(other, token):
				return nil
			case other.GetName() == token.GetName():
				return connect.Errorf(connect.CodeAlreadyExists, "token %q already exists", token.GetName())
			case bytes.Equal(other.GetHash(), token.GetHash()):
				return connect.Errorf(connect.CodeAlreadyExists, "secretHash is that of token %q", other.GetName())
			}
		}
		config.Tokens = append(config.Tokens, token)
		return nil
	})
	return response, err
}

// ListTokens implements pollard.v1.AdminService.
func (s *Service) ListTokens(ctx context.Context, _ *pollardv1.ListTokensRequest) (*pollardv1.ListTokensResponse, error) {
	view, err := s.readCurrentView(ctx)
	if err != nil {
		return nil, err
	}
	response := new(pollardv1.ListTokensResponse)
	for _, token := range view.Config.GetTokens() {
		response.Tokens = append(response.Tokens, &pollardv1.Token{Name: token.GetName(), Scopes: token.GetScopes(), RateLimit: token.GetRateLimit()})
	}
	return response, nil
}

// RevokeToken implements pollard.v1.AdminService.
func (s *Service) RevokeToken(ctx context.Context, request *pollardv1.RevokeTokenRequest) (*pollardv1.ChangeResponse, error) {
	return s.changeConfig(ctx, "revoke token "+request.GetName(), func(config *wire.Config) error {
		token, err := findMember(config.GetTokens(), "token", request.GetName())
		if err != nil && slices.Contains(config.GetRevokedTokenNames(), request.GetName()) {
			return nil
		} else if err != nil {
			return err
		}
		names := append(removeElement(config.GetRevokedTokenNames(), token.GetName()), token.GetName())
		config.Tokens, config.RevokedTokenNames = removeElement(config.GetTokens(), token), names[max(len(names)-maxRevokedTokenNames, 0):]
		if !slices.ContainsFunc(config.GetTokens(), func(other *wire.TokenConfig) bool { return slices.Contains(other.GetScopes(), "admin") }) {
			return connect.Errorf(connect.CodeFailedPrecondition, "token %q is the last with the admin scope: create another first", request.GetName())
		}
		return nil
	})
}
