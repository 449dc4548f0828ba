package admin

import (
	"context"

	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// ChangeLimitRules is a limits.ChangeFunc. A request has an ID, so a repeated one needs no record as a no-op call.
func (s *Service) ChangeLimitRules(ctx context.Context, action string, change func(*wire.Config) error) error {
	_, err := s.stepTarget(ctx, limitRulesTarget, action, func(config *wire.Config) (bool, error) { return false, change(config) })
	return err
}
