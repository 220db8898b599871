package io.varve.storage.azure;

import com.azure.core.exception.HttpResponseException;
import com.azure.core.http.HttpHeaderName;
import com.azure.storage.blob.models.BlobErrorCode;
import com.azure.storage.blob.models.BlobStorageException;
import io.varve.storage.RequestContext;
import io.varve.storage.StorageException;
import io.varve.storage.WriteResult.Reason;
import io.varve.storage.internal.ProgressTimeout;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import reactor.core.publisher.Mono;
import reactor.util.context.Context;

/** Classifies Azure's errors (R1). Only an error code is an answer: a status alone, such as 404, has several meanings. */
final class AzureErrors {
    /** A timeout cancels the exchange, which then fails too. Reactor would log that with a stack trace. */
    private static final Context IGNORE_LATE_ERRORS =
            Context.of("reactor.onErrorDropped.local", (Consumer<Throwable>) error -> {});

    /** The leading words tell an expired token from a wrong key or clock. The rest can quote a signature. */
    private static final Pattern AUTHENTICATION_DETAIL = Pattern.compile("<AuthenticationErrorDetail>([A-Za-z ]+)");

    private AzureErrors() {}

    static boolean hasCode(Throwable failure, BlobErrorCode code) {
        return failure instanceof BlobStorageException exception && code.equals(exception.getErrorCode());
    }

    static boolean hasStatus(Throwable failure, int status) {
        return failure instanceof BlobStorageException exception && exception.getStatusCode() == status;
    }

    // The SDK's message is omitted: it quotes the response body, which can repeat the string that was signed.
    static StorageException describeFailure(String action, Throwable failure) {
        if (!(failure instanceof HttpResponseException exception) || exception.getResponse() == null) {
            return StorageException.wrapFailure(action, failure);
        }
        int status = exception.getResponse().getStatusCode();
        Matcher detail = AUTHENTICATION_DETAIL.matcher(String.valueOf(exception.getMessage()));
        String message = "%s failed: status %d %s%s (x-ms-request-id: %s)"
                .formatted(
                        action,
                        status,
                        exception instanceof BlobStorageException blobError
                                ? blobError.getErrorCode()
                                : "without an error code",
                        detail.find() ? ": " + detail.group(1).strip() : "",
                        exception.getResponse().getHeaderValue(HttpHeaderName.X_MS_REQUEST_ID));
        return new StorageException(message, null, getReason(exception, status), status);
    }

    private static Reason getReason(HttpResponseException exception, int status) {
        // A partition that is over its limit answers with this code and status 500.
        if (hasCode(exception, BlobErrorCode.OPERATION_TIMED_OUT)) {
            return Reason.THROTTLED;
        }
        // Status 409 is a lasting state such as an immutability policy, never an overlapping write.
        return status == 409 ? Reason.REFUSED : Reason.fromHttpStatus(status);
    }

    /** Fails {@code request}, which transfers no object, after {@code timeout}. */
    static <T> Mono<T> limitDuration(Mono<T> request, Duration timeout) {
        return monitorTransfer(timeout, new RequestContext(), progressListener -> request);
    }

    /** Fails the result of {@code transfer} if it is cancelled, or passes no buffer to its listener for {@code duration}. */
    static <T> Mono<T> monitorTransfer(
            Duration duration, RequestContext context, Function<Consumer<ByteBuffer>, Mono<T>> transfer) {
        return Mono.defer(() -> {
                    ProgressTimeout timeout = new ProgressTimeout(duration, System::nanoTime);
                    Mono<String> expiry = Mono.defer(
                                    () -> Mono.delay(Duration.ofNanos(Math.max(0, timeout.getRemainingNanos()))))
                            .repeat(() -> timeout.getRemainingNanos() > 0)
                            .then(Mono.fromSupplier(timeout::describeExpiry));
                    Mono<String> cancellation = Mono.create(
                            sink -> context.addCancellationListener(() -> sink.success("the request was cancelled")));
                    return Mono.firstWithSignal(
                            Mono.firstWithSignal(cancellation, expiry)
                                    .flatMap(message -> Mono.<T>error(new StorageException(message, null))),
                            transfer.apply(buffer -> {
                                timeout.recordProgress();
                                context.recordTransfer(buffer.remaining());
                            }));
                })
                .contextWrite(IGNORE_LATE_ERRORS);
    }

    static String requireToken(@Nullable String entityTag) {
        if (entityTag == null) {
            throw new StorageException("the response has no ETag", null);
        }
        return entityTag.replace("\"", "");
    }
}
