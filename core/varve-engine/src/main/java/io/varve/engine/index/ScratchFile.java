package io.varve.engine.index;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.base.Suppliers;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.function.Supplier;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * A temporary file whose content only this process can read. Index pages hold tenant data that no erasure would reach on a local disk,
 * so they are encrypted with a key that is never stored. Thread-safe; its calls block.
 */
final class ScratchFile implements AutoCloseable {
    private static final int AES_BLOCK_BYTES = 16;

    private final FileChannel channel;

    /** Loading the providers is slow, so a node that never writes does not. */
    private final Supplier<SecretKeySpec> key = Suppliers.memoize(ScratchFile::generateKey);

    private static final ThreadLocal<@Nullable Cipher> CIPHERS = new ThreadLocal<>();

    ScratchFile(FileChannel channel) {
        this.channel = channel;
    }

    /** On Linux and macOS the file loses its name at once, so a killed process leaves nothing behind. */
    static ScratchFile create(Path directory) throws IOException {
        return new ScratchFile(FileChannel.open(
                Files.createTempFile(directory, "varve-index-", ".cache"), READ, WRITE, DELETE_ON_CLOSE));
    }

    /** No two calls may have the same {@code nonce}. */
    void writeBytes(long offset, long nonce, byte[] bytes) throws IOException {
        ByteBuffer buffer = ByteBuffer.wrap(applyKeyStream(nonce, bytes));
        while (buffer.hasRemaining()) {
            channel.write(buffer, offset + buffer.position());
        }
    }

    byte[] readBytes(long offset, long nonce, int size) throws IOException {
        ByteBuffer buffer = ByteBuffer.allocate(size);
        while (buffer.hasRemaining()) {
            if (channel.read(buffer, offset + buffer.position()) < 0) {
                throw new EOFException("The file ends before offset " + (offset + size));
            }
        }
        return applyKeyStream(nonce, buffer.array());
    }

    /** In counter mode, encryption and decryption are the same. */
    private byte[] applyKeyStream(long nonce, byte[] input) throws IOException {
        try {
            Cipher cipher = CIPHERS.get();
            if (cipher == null) {
                cipher = Cipher.getInstance("AES/CTR/NoPadding");
                CIPHERS.set(cipher);
            }
            byte[] counter = ByteBuffer.allocate(AES_BLOCK_BYTES).putLong(nonce).array();
            cipher.init(Cipher.ENCRYPT_MODE, key.get(), new IvParameterSpec(counter));
            return cipher.doFinal(input);
        } catch (GeneralSecurityException e) {
            throw new IOException("AES in counter mode is unavailable", e);
        }
    }

    private static SecretKeySpec generateKey() {
        byte[] bytes = new byte[AES_BLOCK_BYTES];
        new SecureRandom().nextBytes(bytes);
        return new SecretKeySpec(bytes, "AES");
    }

    @Override
    public void close() {
        try {
            channel.close();
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot close the file of the disk cache", e);
        }
    }
}
