package io.varve.simulator;

import io.netty.buffer.ByteBuf;
import java.util.Locale;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Incrementally removes the aws-chunked framing of a body. Chunk signatures are ignored. */
final class AwsChunkedDecoder {
    private static final int MAX_LINE_LENGTH = 1_024;
    private static final Pattern CHUNK_HEADER = Pattern.compile("(\\p{XDigit}{1,15})(;.*)?");

    private final Consumer<ByteBuf> payloadConsumer;
    private final BiConsumer<String, String> trailerConsumer;
    private final StringBuilder line = new StringBuilder();
    private long remainingChunkBytes;
    private boolean hasFinalChunk;

    AwsChunkedDecoder(Consumer<ByteBuf> payloadConsumer, BiConsumer<String, String> trailerConsumer) {
        this.payloadConsumer = payloadConsumer;
        this.trailerConsumer = trailerConsumer;
    }

    boolean hasFinalChunk() {
        return hasFinalChunk;
    }

    void decodeBytes(ByteBuf input) {
        while (input.isReadable()) {
            if (remainingChunkBytes > 0) {
                int length = (int) Math.min(remainingChunkBytes, input.readableBytes());
                payloadConsumer.accept(input.readSlice(length));
                remainingChunkBytes -= length;
                continue;
            }
            char character = (char) input.readUnsignedByte();
            if (character == '\n') {
                parseLine(line.toString().strip());
                line.setLength(0);
            } else if (line.append(character).length() > MAX_LINE_LENGTH) {
                throw new S3Exception(
                        400, "InvalidRequest", "An aws-chunked line exceeds " + MAX_LINE_LENGTH + " bytes");
            }
        }
    }

    private void parseLine(String text) {
        if (hasFinalChunk) {
            int colonIndex = text.indexOf(':');
            if (colonIndex > 0) {
                trailerConsumer.accept(
                        text.substring(0, colonIndex).toLowerCase(Locale.ROOT),
                        text.substring(colonIndex + 1).strip());
            }
        } else if (!text.isEmpty()) {
            Matcher matcher = CHUNK_HEADER.matcher(text);
            if (!matcher.matches()) {
                throw new S3Exception(
                        400, "InvalidRequest", "An aws-chunked header does not start with a hexadecimal size");
            }
            remainingChunkBytes = Long.parseLong(matcher.group(1), 16);
            hasFinalChunk = remainingChunkBytes == 0;
        }
    }
}
