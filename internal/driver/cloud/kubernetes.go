package cloud

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"strings"
)

const (
	serviceAccount = "/var/run/secrets/kubernetes.io/serviceaccount/"
	// poolLabel stands in for the machine's type where it is set.
	poolLabel = "spotkv-pool"
	typeLabel = "node.kubernetes.io/instance-type"
	zoneLabel = "topology.kubernetes.io/zone"
)

// KubernetesNode names the machine under a pod, whose service account may read it.
type KubernetesNode string

// Describe implements Describer, from the machine's labels.
func (name KubernetesNode) Describe(ctx context.Context) (Place, error) {
	token, tokenErr := os.ReadFile(serviceAccount + "token")
	authority, err := os.ReadFile(serviceAccount + "ca.crt")
	if err := errors.Join(tokenErr, err); err != nil {
		return Place{}, err
	}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(authority)
	client := http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, DisableKeepAlives: true}}
	server := net.JoinHostPort(os.Getenv("KUBERNETES_SERVICE_HOST"), os.Getenv("KUBERNETES_SERVICE_PORT"))
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+server+"/api/v1/nodes/"+url.PathEscape(string(name)), nil)
	if err != nil {
		return Place{}, err
	}
	request.Header.Set("Authorization", "Bearer "+string(token))
	answer, err := client.Do(request)
	if err != nil {
		return Place{}, err
	}
	defer answer.Body.Close()
	if answer.StatusCode != http.StatusOK {
		return Place{}, fmt.Errorf("get the node %s: %s", name, answer.Status)
	}
	var node struct {
		Metadata struct{ Labels map[string]string }
	}
	err = json.NewDecoder(answer.Body).Decode(&node)
	labels := node.Metadata.Labels
	// AWS's types read m6gd.large, and Google's n2-standard-2.
	family, _, _ := strings.Cut(strings.ReplaceAll(labels[typeLabel], "-", "."), ".")
	return Place{Type: cmp.Or(labels[poolLabel], labels[typeLabel]), Family: family, Zone: labels[zoneLabel]}, err
}
