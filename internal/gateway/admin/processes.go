package admin

import (
	"cmp"
	"context"
	"slices"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/syntax"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// RegisterProcess implements pollard.v1.AdminService.
func (s *Service) RegisterProcess(ctx context.Context, request *pollardv1.RegisterProcessRequest) (*pollardv1.ChangeResponse, error) {
	name, address, zone := request.GetName(), request.GetAddress(), request.GetZone()
	if clusterID := request.GetClusterId(); clusterID != "" && clusterID != s.ClusterID {
		return nil, connect.Errorf(connect.CodeInvalidArgument, "the config directory of %s belongs to another cluster: its cluster_id is %s, expected %s", name, clusterID, s.ClusterID)
	}
	if !syntax.IsDialableAddress(address) {
		return nil, connect.Errorf(connect.CodeInvalidArgument, "address %q is not HOST:PORT", address)
	}
	var stoppedAddress, checkedNodes string
	return s.changeTarget(ctx, newProcessTarget(name), "register "+name, func(config *wire.Config) error {
		if err := checkSpellings(config, request); err != nil {
			return connect.Errorf(connect.CodeInvalidArgument, "%v", err)
		}
		id, err := s.enrollProcess(config, request)
		if err != nil {
			return err
		}
		switch wire.Role(request.GetRole()) {
		case wire.RoleOrderer:
			if err := s.checkOldOrdererStopped(ctx, config, request, &stoppedAddress); err != nil {
				return err
			}
			return putMember(&config.Orderers, request, &wire.OrdererConfig{Name: name, Zone: zone, Address: address, EnrollmentId: id})
		case wire.RoleNode:
			if _, ok := syntax.ParseURL(request.GetEndpoint()); !ok {
				return connect.Errorf(connect.CodeInvalidArgument, "endpoint %q is not a URL", request.GetEndpoint())
			}
			if err := s.checkOldNodeIsDispensable(ctx, config, request, &checkedNodes); err != nil {
				return err
			}
			node := &wire.NodeConfig{Name: name, Zone: zone, Address: address, Endpoint: request.GetEndpoint(), Draining: isDraining(config, name), EnrollmentId: id}
			if !request.GetReplace() {
				node.Presence = chain.FindNode(config, name).GetPresence()
			}
			return putMember(&config.Nodes, request, node)
		case wire.RoleProver:
			existing, _ := findMember(config.GetProvers(), "prover", name) // It is nil for a new name.
			return putMember(&config.Provers, request, &wire.ProverConfig{
				Name: name, Address: address, PublicKey: request.GetPublicKey(), Shards: request.GetShards(),
				Stopped: existing.GetStopped() && !request.GetReplace(), EnrollmentId: id,
			})
		}
		return connect.Errorf(connect.CodeInvalidArgument, `role %q is unknown, expected "orderer", "node" or "prover"`, request.GetRole())
	})
}

// checkSpellings compares the host and the zone of request with those of the other orderers and nodes.
func checkSpellings(config *wire.Config, request *pollardv1.RegisterProcessRequest) error {
	var hosts, zones []string
	addMember := func(name, address, zone string) {
		if host, _, _ := syntax.ParseAddress(address); name != request.GetName() {
			hosts, zones = append(hosts, host), append(zones, zone)
		}
	}
	for _, orderer := range config.GetOrderers() {
		addMember(orderer.GetName(), orderer.GetAddress(), orderer.GetZone())
	}
	for _, node := range config.GetNodes() {
		addMember(node.GetName(), node.GetAddress(), node.GetZone())
	}
	host, _, _ := syntax.ParseAddress(request.GetAddress())
	return cmp.Or(syntax.CheckSpelling("host", host, hosts), syntax.CheckSpelling("zone", request.GetZone(), zones))
}

// checkOldOrdererStopped refuses a replacement while the old orderer answers, since both would vote under one name.
// It sets stoppedAddress, so that a later attempt does not wait for that address again: see cachedSurvey.
func (s *Service) checkOldOrdererStopped(ctx context.Context, config *wire.Config, request *pollardv1.RegisterProcessRequest, stoppedAddress *string) error {
	old, _ := findMember(config.GetOrderers(), "orderer", request.GetName()) // The caller reports an unknown name.
	if old == nil || old.GetAddress() == request.GetAddress() || old.GetAddress() == *stoppedAddress {
		return nil
	}
	// The replacement may already answer under that name.
	if hello := s.node.SurveyProcesses(ctx, []string{old.GetName()})[old.GetName()].Hello; hello != nil && hello.GetAdvertiseAddress() != request.GetAddress() {
		return connect.Errorf(connect.CodeFailedPrecondition, "%s still answers at %s: stop it first", old.GetName(), hello.GetAdvertiseAddress())
	}
	*stoppedAddress = old.GetAddress()
	return ctx.Err()
}

type member interface {
	comparable
	proto.Message
	GetName() string
}

func putMember[T member](members *[]T, request *pollardv1.RegisterProcessRequest, next T) error {
	switch existing, err := findMember(*members, request.GetRole(), next.GetName()); {
	case request.GetReplace() && err != nil:
		return err
	case request.GetReplace():
		(*members)[slices.Index(*members, existing)] = next
	case err != nil:
		*members = append(*members, next)
	case !proto.Equal(existing, next):
		return connect.Errorf(connect.CodeAlreadyExists, "%s %q already exists with other settings: replace it, or choose another name",
			request.GetRole(), next.GetName())
	}
	return nil
}

// SetDraining implements pollard.v1.AdminService.
func (s *Service) SetDraining(ctx context.Context, request *pollardv1.SetDrainingRequest) (*pollardv1.ChangeResponse, error) {
	return s.changeTarget(ctx, newProcessTarget(request.GetNode()), "set draining of "+request.GetNode(), func(config *wire.Config) error {
		node, err := findMember(config.GetNodes(), "node", request.GetNode())
		if err != nil {
			return err
		}
		node.Draining = request.GetDraining()
		for shard, placement := range config.GetPlacements() {
			if node.GetDraining() && !slices.ContainsFunc(placement.GetReplicas(), func(name string) bool { return !isDraining(config, name) }) {
				return connect.Errorf(connect.CodeFailedPrecondition, "all replicas of shard %d, %v, would be draining, so none could take over",
					shard, placement.GetReplicas())
			}
		}
		return nil
	})
}

func isDraining(config *wire.Config, node string) bool {
	return chain.FindNode(config, node).GetDraining()
}
