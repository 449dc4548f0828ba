package version

import "connectrpc.com/connect/v2"

// RequireActive returns nil if the cluster version active has reached required. Otherwise it returns the failed_precondition
// error of an action, such as "sealing the chain", that processes of the previous release would not understand.
func RequireActive(active, required uint32, action string) error {
	if active >= required {
		return nil
	}
	return connect.Errorf(connect.CodeFailedPrecondition,
		"%s needs cluster version %d, but version %d is active: finish the upgrade first, with 'pollard cluster finish-upgrade'", action, required, active)
}
