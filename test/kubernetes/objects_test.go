package kubernetes

// These types have the fields of Kubernetes objects that the tests read.

type objectMetadata struct {
	Name, UID, DeletionTimestamp string
	Labels, Annotations          map[string]string
}

type objectReference struct{ Name string }

type probe struct {
	HTTPGet struct{ Path, Port, Scheme string }
}

type container struct {
	Name string
	Args []string
	Env  []struct {
		Name      string
		ValueFrom struct{ FieldRef struct{ FieldPath string } }
	}
	EnvFrom []struct{ SecretRef objectReference }
	Ports   []struct {
		Name          string
		ContainerPort int
	}
	VolumeMounts                                []struct{ Name, MountPath string }
	StartupProbe, LivenessProbe, ReadinessProbe probe
	SecurityContext                             struct{ ReadOnlyRootFilesystem bool }
	Resources                                   struct{ Requests, Limits map[string]any }
}

type volume struct {
	Name                  string
	Secret                *struct{ SecretName string }
	PersistentVolumeClaim *struct{ ClaimName string }
	Projected             struct {
		Sources []struct {
			ServiceAccountToken *struct{}
			Secret              *struct {
				Name  string
				Items []struct{ Key, Path string }
			}
		}
	}
}

type pod struct {
	Metadata objectMetadata
	Spec     struct {
		InitContainers, Containers        []container
		Volumes                           []volume
		NodeSelector                      map[string]string
		RestartPolicy, ServiceAccountName string
	}
}
