package io.varve.trino;

import io.trino.spi.ErrorCode;
import io.trino.spi.ErrorCodeSupplier;
import io.trino.spi.ErrorType;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import io.varve.client.InvalidRequestException;
import io.varve.client.NotFoundException;
import io.varve.client.UnavailableException;
import io.varve.client.VarveException;
import io.varve.client.VersionExpiredException;
import io.varve.protocol.v1.FailureCode;
import io.varve.table.TableException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The errors for which Trino has no standard code. */
enum VarveErrorCode implements ErrorCodeSupplier {
    /** The cluster did not answer in time. The query may succeed later. */
    VARVE_UNAVAILABLE(0, ErrorType.EXTERNAL),
    VARVE_VERSION_EXPIRED(1, ErrorType.USER_ERROR),
    /** A column has a value outside the range of its type in Trino. */
    VARVE_UNSUPPORTED_VALUE(2, ErrorType.USER_ERROR),
    VARVE_ERROR(3, ErrorType.EXTERNAL);

    /** Each connector has its own range of 65,536 codes. */
    private static final int FIRST_CODE = 0x7661_0000;

    private final int offset;
    private final ErrorType type;

    VarveErrorCode(int offset, ErrorType type) {
        this.offset = offset;
        this.type = type;
    }

    /** Runs {@code action}, and converts the exceptions of Varve's client. Trino would report them as its own internal errors. */
    static <T extends @Nullable Object> T convertErrors(Supplier<T> action) {
        try {
            return action.get();
        } catch (VarveException e) {
            throw convertException(e);
        } catch (TableException e) {
            throw new TrinoException(VARVE_ERROR, e.getMessage(), e);
        }
    }

    private static TrinoException convertException(VarveException error) {
        if (error.getCode() == FailureCode.UNAUTHENTICATED || error.getCode() == FailureCode.PERMISSION_DENIED) {
            return new TrinoException(
                    StandardErrorCode.PERMISSION_DENIED,
                    "%s. Trino passes a user's token as the extra credential '%s'"
                            .formatted(error.getMessage(), CatalogConfig.TOKEN_CREDENTIAL),
                    error);
        }
        ErrorCodeSupplier code = switch (error) {
            case VersionExpiredException _ -> VARVE_VERSION_EXPIRED;
            case UnavailableException _ -> VARVE_UNAVAILABLE;
            case NotFoundException _ -> StandardErrorCode.NOT_FOUND;
            case InvalidRequestException _ -> StandardErrorCode.INVALID_ARGUMENTS;
            default -> VARVE_ERROR;
        };
        return new TrinoException(code, error.getMessage(), error);
    }

    @Override
    public ErrorCode toErrorCode() {
        return new ErrorCode(FIRST_CODE + offset, name(), type);
    }
}
