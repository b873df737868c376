package access

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"testing"

	"custody/client"
	"custody/internal/base/concurrency"
	"custody/internal/protocol"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

// scopeRule states how a request keeps a credential within its scope.
type scopeRule string

const (
	scopeUnrelated scopeRule = "unrelated" // It concerns no object.
	scopeNamed     scopeRule = "named"     // It is denied if it names an object outside the scope.
	scopeFiltered  scopeRule = "filtered"  // Its reply has only the scope.
	scopeArchive   scopeRule = "archive"   // It is denied to a credential of collections.
)

// scopeRules has every request that a client other than an administrator may send.
var scopeRules = map[string]scopeRule{
	"Ping": scopeUnrelated, "GroupRequest": scopeUnrelated, "Splice": scopeUnrelated, "DialBack": scopeUnrelated,
	"FindRetiredPeers": scopeUnrelated, "Abort": scopeUnrelated, "GetStagedStore": scopeUnrelated, "ReportSources": scopeUnrelated,

	"Locate": scopeNamed, "ConfirmRead": scopeNamed, "ReadReplica": scopeNamed, "GetRecord": scopeNamed, "GetStripes": scopeNamed,
	"ReadRequest": scopeNamed, "ReadBatchRequest": scopeNamed, "ColumnRequest": scopeNamed, "VerifyCopies": scopeNamed,
	"PrepareStore": scopeNamed, "StreamHeader": scopeNamed, "Delete": scopeNamed, "AwaitProtection": scopeNamed,
	"OpenUpload": scopeNamed, "EndUpload": scopeNamed, "ListChunks": scopeNamed,

	"ListRecords": scopeFiltered, "GetEvents": scopeFiltered, "GetView": scopeFiltered, "GatherRecords": scopeFiltered,

	"GetGroupStatus": scopeArchive,
}

// readRequests are denied to the depositor of a collection, also within its scope.
var readRequests = []string{"ReadRequest", "ReadBatchRequest", "ColumnRequest", "GetStripes", "ListRecords", "GatherRecords", "GetEvents"}

// nameObject returns a request of the type of empty in which every object ID and upload is that of object.
func nameObject(empty protocol.Message, object protocol.ObjectID) protocol.Message {
	request := reflect.New(reflect.TypeOf(empty).Elem())
	fillValue(request.Elem(), object)
	if field := request.Elem().FieldByName("Upload"); field.IsValid() {
		field.Set(reflect.ValueOf(protocol.NewChunkID(object, 1, 1, 0).GetChunkPrefix()))
	}
	if header, isHeader := request.Interface().(*protocol.StreamHeader); isHeader {
		header.Purpose = protocol.PurposeStore
	}
	return request.Interface().(protocol.Message)
}

// expectNoTrace fails if the encoding of reply has the ID, the digest or the sealed bucket name of a record.
func expectNoTrace(t *testing.T, reply protocol.Message, records ...*protocol.Record) {
	t.Helper()
	encoded := protocol.Encode(reply)
	for _, record := range records {
		bucket, _, _ := record.Name.CutSegment()
		for _, trace := range [][]byte{record.Label.Object[:], record.Label.Digest[:], bucket} {
			if bytes.Contains(encoded, trace) {
				t.Errorf("%s reveals %x of object %s", protocol.GetMessageName(reply), trace, record.Label.Object)
			}
		}
	}
}

func (c *accessCluster) fetchRecords(stored []client.Info) (records []*protocol.Record) {
	administrator := c.loadProfileCaller(c.GetAdminProfilePath())
	for _, info := range stored {
		records = append(records, administrator.getReply(c.witnesses[0], groupPath, &protocol.GetRecord{Object: info.ObjectID}).(*protocol.Record))
	}
	return records
}

func TestNoMessageGivesACredentialAnythingOutsideItsScope(t *testing.T) {
	t.Parallel()
	c := startAccessCluster(t)
	letters, photos := harness.CreateCollection(t, c.Cluster, "letters"), harness.CreateCollection(t, c.Cluster, "photos")
	witness, administrator := c.GetLeader(0), c.loadProfileCaller(c.GetAdminProfilePath())
	events := &protocol.GetEvents{After: administrator.getReply(witness, groupPath, &protocol.GetEvents{}).(*protocol.EventPage).Next}
	documents := testcluster.Documents{"bucket/a": []byte("1"), "letters/a": []byte("2"), "photos/a": []byte("3")}
	records := c.fetchRecords(harness.PutWithClient(t, c.OpenClient(c.GetAdminProfilePath(), client.Options{}), documents))
	callers := map[*rawCaller]int{c.loadProfileCaller(c.GetClientProfilePath()): 0} // The index of the record in its scope.
	for _, role := range []protocol.Role{protocol.RoleReader, protocol.RoleDepositor, protocol.RoleWriter} {
		callers[c.loadProfileCaller(harness.InviteToCollections(t, c.Cluster, role, "letters").Path)] = 1
	}
	for caller, ownIndex := range callers {
		own, others := records[ownIndex], slices.Delete(slices.Clone(records), ownIndex, ownIndex+1)
		for _, message := range listEncodableMessages() {
			name := protocol.GetMessageName(message)
			access, rule := accessRules[name], scopeRules[name]
			switch {
			case access.roles&caller.Role == 0:
			case rule == "":
				t.Errorf("scopeRules has no rule for %s", name)
			case caller.IsWriteOnly() && slices.Contains(readRequests, name), rule == scopeArchive && caller.Collections != "":
				caller.expectCode(witness, access.path, nameObject(message, own.Label.Object), protocol.CodeDenied)
			case rule == scopeNamed:
				for _, other := range others {
					for _, target := range append([]*testcluster.Peer{c.GetPeer(other.GetHolder())}, c.witnesses...) {
						if access.path != groupPath || slices.Contains(c.witnesses, target) {
							reply := caller.getReply(target, access.path, nameObject(message, other.Label.Object))
							testassert.RequireErrorText(t, reply.(error), "outside the scope")
						}
					}
				}
				// The denial is one of the scope, and not of the request's form.
				absent := own.Label.Object
				absent[len(absent)-1]++
				if reply := caller.getReply(witness, access.path, nameObject(message, absent)); getReplyCode(reply) == protocol.CodeDenied && name != "StreamHeader" {
					t.Errorf("%s %s is denied within its scope: %v", caller.Role, name, reply)
				}
			case rule == scopeUnrelated && name != "GroupRequest" && name != "Splice":
				expectNoTrace(t, caller.getReply(witness, access.path, nameObject(message, others[0].Label.Object)), others...)
			}
		}
		proxied := &protocol.GroupRequest{MayProxy: true, Body: protocol.Operation{Message: &protocol.Locate{Object: others[1].Label.Object}}}
		caller.expectCode(c.nonWitnesses[0], controlPath, proxied, protocol.CodeDenied)
		if view := caller.getReply(witness, controlPath, &protocol.GetView{}).(*protocol.View); caller.Collections != "" &&
			(len(view.Collections) != 1 || view.Collections[0].ID != letters.ID || len(view.KeyGrants) > 0) {
			t.Errorf("the view of a %s has %+v and %d grants, expected only collection %d", caller.Role, view.Collections, len(view.KeyGrants), letters.ID)
		}
		if caller.IsWriteOnly() {
			if record := caller.getReply(witness, groupPath, &protocol.GetRecord{Object: own.Label.Object}).(*protocol.Record); len(record.Name) > 0 ||
				len(record.Attributes) > protocol.ClearAttributesSize {
				t.Errorf("a depositor gets the record %+v", record)
			}
			continue
		}
		for _, target := range c.witnesses {
			for _, query := range []protocol.Message{
				events, &protocol.ListRecords{}, &protocol.ListRecords{Shallow: true}, &protocol.ListRecords{MaxRecordCount: 1}, &protocol.ListRecords{ListsUnreadable: true},
				&protocol.ListRecords{Scope: protocol.NewScope(0, letters.ID, photos.ID), IncludesParity: true}, &protocol.ListRecords{Holder: others[1].GetHolder()},
			} {
				expectNoTrace(t, caller.getReply(target, groupPath, query), others...)
			}
			if page := caller.getReply(target, groupPath, &protocol.ListRecords{}).(*protocol.RecordPage); len(page.Records) != 1 || page.Records[0].Label != own.Label {
				t.Errorf("a %s lists %+v, expected its own record", caller.Role, page.Records)
			}
		}
	}
	if page := administrator.getReply(witness, groupPath, &protocol.ListRecords{}).(*protocol.RecordPage); len(page.Records) != len(records) {
		t.Errorf("the administrator lists %d records, expected %d", len(page.Records), len(records))
	}
}

func TestParityRevealsNothingOutsideTheScope(t *testing.T) {
	t.Parallel()
	c := &accessCluster{t: t, Cluster: testcluster.Start(t, harness.GetParityOptions())}
	c.witnesses = c.GetWitnesses(0)
	harness.CreateCollection(t, c.Cluster, "letters")
	harness.CreateCollection(t, c.Cluster, "photos")
	harness.CreateCollection(t, c.Cluster, "empty")
	archive, documents := c.OpenClient(c.GetAdminProfilePath(), client.Options{}), testcluster.Documents{}
	var classes protocol.SlotSet
	for index := 0; len(documents) < protocol.MaxColumnCount; index++ {
		name := fmt.Sprintf("%s/%d", []string{"letters", "photos"}[len(documents)%2], index)
		if class := archive.GetObjectID(name).GetSlot(); !classes.HasSlot(class) {
			classes.AddSlot(class)
			documents[name] = bytes.Repeat([]byte(name), 100)
		}
	}
	names, stored := documents.ListNames(), make([]client.Info, len(documents))
	concurrency.VisitIndexes(t.Context(), len(names), len(names), func(index int) { // They then wait for one planning round together.
		var err error
		if stored[index], err = archive.Put(t.Context(), names[index], bytes.NewReader(documents[names[index]]), client.PutOptions{}); err != nil {
			t.Error(err)
		}
	})
	records := c.fetchRecords(stored)
	own, others := records[:len(records)/2], records[len(records)/2:]
	profilePath := harness.InviteToCollections(t, c.Cluster, protocol.RoleReader, "letters").Path
	reader, unrelatedCaller := c.loadProfileCaller(profilePath), c.loadProfileCaller(harness.InviteToCollections(t, c.Cluster, protocol.RoleReader, "empty").Path)

	writer := c.loadProfileCaller(harness.InviteToCollections(t, c.Cluster, protocol.RoleWriter, "letters").Path)
	isAlias := func(shard protocol.ShardLocation) bool { return shard.Label.Object.IsMemberAlias() }
	var stripe protocol.StripeLayout
	var member int
	c.WaitUntil("a protected letter shares a stripe with a photo", func(context.Context) error {
		for member = range own {
			reply := reader.getReply(c.witnesses[0], groupPath, &protocol.GetStripes{Object: own[member].Label.Object}).(*protocol.ObjectStripes)
			if expectNoTrace(t, reply, others...); reply.Record.IsProtected && slices.ContainsFunc(reply.Stripes[0].Shards, isAlias) {
				stripe = reply.Stripes[0]
				return nil
			}
		}
		return fmt.Errorf("none of %d letters does", len(own))
	})
	for _, shard := range stripe.Shards {
		if hasKey := shard.Key != (protocol.MemberKey{}); hasKey != (shard.Label.Object == own[member].Label.Object) {
			t.Errorf("shard %s has a key: %t", shard.Label.Object, hasKey)
		}
		if isAlias(shard) || shard.Label.Object.IsParity() {
			request := &protocol.ColumnRequest{Columns: []protocol.ColumnRef{{Stripe: stripe.ID, Object: shard.Label.Object}}, Length: -1}
			reader.expectCode(c.GetPeer(shard.Holder), dataPath, request, protocol.CodeOK)
			unrelatedCaller.expectCode(c.GetPeer(shard.Holder), dataPath, request, protocol.CodeDenied)
		}
		if isAlias(shard) {
			reader.expectCode(c.GetPeer(shard.Holder), dataPath, &protocol.ReadRequest{Object: shard.Label.Object, Length: -1}, protocol.CodeDenied)
			writer.expectCode(c.witnesses[0], groupPath, nameObject(&protocol.PrepareStore{}, shard.Label.Object), protocol.CodeDenied)
		}
	}

	name := stored[member].Name
	c.GetPeer(own[member].GetHolder()).Kill()
	scoped := c.OpenClient(profilePath, client.Options{})
	maps.DeleteFunc(documents, func(other string, _ []byte) bool { return other != name })
	harness.ExpectWithClient(t, scoped, documents)
	if record, err := scoped.Stat(t.Context(), name); err != nil || record.Damage != client.CodeOK {
		t.Errorf("%s has the damage %s with error %v, expected that it can be decoded", name, record.Damage, err)
	}
	expectNoTrace(t, reader.getReply(c.witnesses[0], groupPath, &protocol.Locate{Object: own[member].Label.Object}), others...)
}
