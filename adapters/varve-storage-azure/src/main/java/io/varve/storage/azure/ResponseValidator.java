package io.varve.storage.azure;

import com.azure.core.http.HttpHeaderName;
import com.azure.core.http.HttpMethod;
import com.azure.core.http.HttpPipelineCallContext;
import com.azure.core.http.HttpPipelineNextPolicy;
import com.azure.core.http.HttpRequest;
import com.azure.core.http.HttpResponse;
import com.azure.core.http.policy.HttpPipelinePolicy;
import io.varve.storage.StorageException;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import reactor.core.publisher.Mono;

/** Fails a success response that is not from the store. The SDK reads any other document as an empty listing. */
final class ResponseValidator implements HttpPipelinePolicy {
    private static final Pattern LISTING = Pattern.compile(
            "\\uFEFF?\\s*(<\\?xml[^>]*>\\s*)?<EnumerationResults\\b.*<Blobs\\b.*</EnumerationResults>\\s*",
            Pattern.DOTALL);

    @Override
    public Mono<HttpResponse> process(HttpPipelineCallContext context, HttpPipelineNextPolicy next) {
        HttpRequest request = context.getHttpRequest();
        return next.process().flatMap(response -> {
            if (response.getStatusCode() / 100 != 2) {
                return Mono.just(response);
            }
            if (Objects.toString(request.getUrl().getQuery(), "").contains("comp=list")) {
                return checkBody(
                        response,
                        "a listing",
                        body -> LISTING.matcher(body).matches()
                                && String.valueOf(response.getHeaderValue(HttpHeaderName.CONTENT_TYPE))
                                        .contains("xml"));
            }
            if (request.getHttpMethod() != HttpMethod.PUT && request.getHttpMethod() != HttpMethod.DELETE) {
                return Mono.just(response);
            }
            String checksum = response.getHeaderValue(HttpHeaderName.CONTENT_MD5);
            boolean hasOtherChecksum =
                    checksum != null && !checksum.equals(request.getHeaders().getValue(HttpHeaderName.CONTENT_MD5));
            return checkBody(response, "a confirmation of this request", body -> body.isEmpty() && !hasOtherChecksum);
        });
    }

    private static Mono<HttpResponse> checkBody(HttpResponse response, String expected, Predicate<String> isValid) {
        HttpResponse buffered = response.buffer();
        return buffered.getBodyAsString(StandardCharsets.UTF_8)
                .defaultIfEmpty("")
                .map(body -> {
                    if (!isValid.test(body)) {
                        throw new StorageException(
                                "the response with status " + response.getStatusCode() + " is not " + expected, null);
                    }
                    return buffered;
                });
    }
}
