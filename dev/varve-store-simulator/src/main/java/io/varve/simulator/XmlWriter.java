package io.varve.simulator;

import io.netty.buffer.Unpooled;
import java.nio.charset.StandardCharsets;

/** Builds an S3 response document. It is faster than StAX and, like S3, writes control characters as references. */
final class XmlWriter {
    private final StringBuilder text = new StringBuilder("<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n");
    private final String rootName;

    XmlWriter(String rootName) {
        this.rootName = rootName;
        text.append('<').append(rootName);
        text.append(rootName.equals("Error") ? ">" : " xmlns=\"http://s3.amazonaws.com/doc/2006-03-01/\">");
    }

    XmlWriter startElement(String name) {
        text.append('<').append(name).append('>');
        return this;
    }

    XmlWriter endElement(String name) {
        text.append("</").append(name).append('>');
        return this;
    }

    XmlWriter addElement(String name, Object value) {
        startElement(name);
        String content = value.toString();
        int copiedLength = 0;
        for (int index = 0; index < content.length(); index++) {
            char character = content.charAt(index);
            if (character < ' ' || character == '&' || character == '<' || character == '>') {
                text.append(content, copiedLength, index)
                        .append("&#")
                        .append((int) character)
                        .append(';');
                copiedLength = index + 1;
            }
        }
        text.append(content.substring(copiedLength));
        return endElement(name);
    }

    Response toResponse(int status) {
        endElement(rootName);
        return new Response(status, Unpooled.wrappedBuffer(text.toString().getBytes(StandardCharsets.UTF_8)))
                .setHeader("Content-Type", "application/xml");
    }
}
