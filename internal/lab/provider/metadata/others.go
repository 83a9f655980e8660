package metadata

import (
	"encoding/json"
	"net/http"
	"time"
)

// answerGCP is Compute Engine's server, whose notice has no time in it.
func (s *Service) answerGCP(header http.Header, r *http.Request) (int, string) {
	header.Set("Metadata-Flavor", "Google")
	if r.Header.Get("Metadata-Flavor") != "Google" || r.Header.Get("X-Forwarded-For") != "" {
		return http.StatusForbidden, ""
	}
	const root, project = "/computeMetadata/v1/instance/", "projects/1/"
	switch r.URL.Path {
	case root + "name", root + "id":
		return http.StatusOK, s.InstanceID
	case root + "machine-type":
		return http.StatusOK, project + "machineTypes/" + s.InstanceType
	case root + "zone":
		return http.StatusOK, project + "zones/" + s.Zone
	case root + "maintenance-event":
		if s.hinted.IsZero() {
			return http.StatusOK, "NONE"
		}
		return http.StatusOK, "MIGRATE_ON_HOST_MAINTENANCE"
	case root + "preempted":
		if s.deadline.IsZero() {
			return http.StatusOK, "FALSE"
		}
		return http.StatusOK, "TRUE"
	}
	return http.StatusNotFound, ""
}

type azureEvent struct {
	ID                                              string `json:"EventId"`
	EventType, ResourceType, EventStatus, NotBefore string
	Resources                                       []string
}

// answerAzure is Azure's service, where a machine also sees its neighbours' events.
func (s *Service) answerAzure(r *http.Request) (int, string) {
	if r.Header.Get("Metadata") != "true" || r.Header.Get("X-Forwarded-For") != "" || !r.URL.Query().Has("api-version") {
		return http.StatusBadRequest, ""
	}
	var document any
	switch r.URL.Path {
	case "/metadata/instance/compute":
		document = map[string]string{"name": s.InstanceID, "vmSize": s.InstanceType, "location": "region", "zone": s.Zone}
	case "/metadata/instance/compute/vmId":
		return http.StatusOK, s.InstanceID
	case "/metadata/scheduledevents":
		events := []azureEvent{{"1", "Preempt", "VirtualMachine", "Started", "", []string{s.InstanceID + "-neighbour"}}}
		if !s.deadline.IsZero() {
			own := azureEvent{"2", "Preempt", "VirtualMachine", "Scheduled", s.statedDeadline(http.TimeFormat), []string{s.InstanceID}}
			if time.Now().After(s.deadline) {
				own.EventStatus, own.NotBefore = "Started", ""
			}
			events = append(events, own)
		}
		document = map[string]any{"DocumentIncarnation": s.changes, "Events": events}
	default:
		return http.StatusNotFound, ""
	}
	body, _ := json.Marshal(document)
	return http.StatusOK, string(body)
}
