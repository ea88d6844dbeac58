package meridian.client;

/** The number is unsigned. Money is in minor units. */
public record Account(long number, int member, long balance, long overdraftLimit, Status status) {
  public enum Status {
    OPEN,
    BLOCKED,
    CLOSED,
    /** Its member is. */
    SUSPENDED,
    /** One that is newer than this library. */
    OTHER
  }
}
