package config

import pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"

// LoadRegistration returns the request that adds the process to the chain's configuration.
func (p *Process) LoadRegistration() (*pollardv1.RegisterProcessRequest, error) {
	enrollment, err := p.LoadEnrollment()
	if err != nil {
		return nil, err
	}
	return &pollardv1.RegisterProcessRequest{
		Role: string(p.Role), Name: p.Name, Address: p.Advertise, Zone: p.Zone, ClusterId: p.ClusterID,
		Endpoint: p.Endpoint, Shards: p.Shards, PublicKey: enrollment.GetPublicKey(),
		EnrollmentId: enrollment.ID, SupersededEnrollmentIds: enrollment.SupersededIDs,
		CertificateNotBefore: enrollment.CertificateNotBefore, KeyNotBefore: enrollment.ProverKey.NotBefore,
	}, nil
}
