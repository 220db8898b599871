package io.varve.simulator;

import java.io.ByteArrayInputStream;
import java.util.ArrayList;
import java.util.List;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;

/** DeleteObjects. */
record BulkDeleteRequest(String bucketPath, List<String> keys, boolean isQuiet) implements S3Request {
    private static final int MAX_KEY_COUNT = 1_000;

    static BulkDeleteRequest parseDocument(String bucketPath, byte[] document) {
        XMLInputFactory factory = XMLInputFactory.newDefaultFactory();
        factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
        List<String> keys = new ArrayList<>();
        boolean isQuiet = false;
        try {
            XMLStreamReader reader = factory.createXMLStreamReader(new ByteArrayInputStream(document));
            while (reader.hasNext()) {
                String name = reader.next() == XMLStreamConstants.START_ELEMENT ? reader.getLocalName() : "";
                if (name.equals("Key")) {
                    keys.add(reader.getElementText());
                } else if (name.equals("Quiet")) {
                    isQuiet = Boolean.parseBoolean(reader.getElementText());
                }
            }
        } catch (XMLStreamException e) {
            throw new S3Exception(400, "MalformedXML", "Cannot parse the Delete document: " + e.getMessage());
        }
        if (keys.isEmpty() || keys.size() > MAX_KEY_COUNT) {
            throw new S3Exception(
                    400,
                    "MalformedXML",
                    "The Delete document has " + keys.size() + " keys; expected 1 to " + MAX_KEY_COUNT);
        }
        return new BulkDeleteRequest(bucketPath, keys, isQuiet);
    }

    @Override
    public Operation operation() {
        return Operation.DELETE;
    }

    @Override
    public Workload getMinimumWorkload() {
        return new Workload(Operation.DELETE, 0, keys.size());
    }

    @Override
    public Response executeOn(ObjectTable table, FaultPlan plan) {
        XmlWriter xml = new XmlWriter("DeleteResult");
        boolean isPartial = plan.hasFault(FaultKind.PARTIAL_DELETE);
        int requiredFailureIndex = plan.getRandom().nextInt(keys.size());
        for (int index = 0; index < keys.size(); index++) {
            String key = keys.get(index);
            if (isPartial && (index == requiredFailureIndex || plan.getRandom().nextBoolean())) {
                xml.startElement("Error")
                        .addElement("Key", key)
                        .addElement("Code", S3Error.INTERNAL_ERROR.code())
                        .addElement("Message", S3Error.INTERNAL_ERROR.message())
                        .endElement("Error");
                continue;
            }
            table.deleteObject(bucketPath + key);
            if (!isQuiet) {
                xml.startElement("Deleted").addElement("Key", key).endElement("Deleted");
            }
        }
        return xml.toResponse(200);
    }
}
