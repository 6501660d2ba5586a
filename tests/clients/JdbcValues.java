import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import java.util.List;
import org.postgresql.util.PGobject;

/** Prints what pgJDBC returns for values whose types it looks up in the catalog. */
public final class JdbcValues {
  private static final List<String> TYPES_AND_VALUES =
      List.of(
          "jsonb|{\"a\": [1]}",
          "json|[1,  2]",
          "interval|1 mon 2 days 03:00:00.5",
          "uuid|a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11",
          "numeric|1.50",
          "time|12:30:00",
          "bpchar|ab");

  private interface Action {
    Object run(Connection connection) throws SQLException;
  }

  private JdbcValues() {}

  /** The only argument is the JDBC URL. */
  public static void main(String[] arguments) throws SQLException {
    String url = arguments[0];
    for (String entry : TYPES_AND_VALUES) {
      String type = entry.substring(0, entry.indexOf('|'));
      String text = entry.substring(type.length() + 1);
      String literal = "'" + text + "'::" + type;
      printOutcome(url, type, connection -> readValue(connection, literal));
      printOutcome(url, type + "[]", connection -> readValue(connection, "ARRAY[" + literal + "]"));
      printOutcome(
          url, type + " parameter", connection -> bindValue(connection, createObject(type, text)));
      printOutcome(
          url,
          type + "[] parameter",
          connection -> bindValue(connection, connection.createArrayOf(type, new String[] {text})));
    }
    printOutcome(
        url, "unknown type", connection -> connection.createArrayOf("unheard", new String[0]));
    printOutcome(url, "type list", JdbcValues::findJsonbType);
  }

  /** Each action gets a new connection, because the driver caches the types. */
  private static void printOutcome(String url, String name, Action action) throws SQLException {
    try (Connection connection = DriverManager.getConnection(url)) {
      System.out.println(name + ": " + action.run(connection));
    } catch (SQLException failure) {
      System.out.println(name + " failed: " + failure.getMessage());
    }
  }

  private static PGobject createObject(String type, String text) throws SQLException {
    PGobject object = new PGobject();
    object.setType(type);
    object.setValue(text);
    return object;
  }

  private static String readValue(Connection connection, String expression) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      return describeValue(statement.executeQuery("SELECT " + expression));
    }
  }

  private static String bindValue(Connection connection, Object value) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement("SELECT ?")) {
      statement.setObject(1, value);
      return describeValue(statement.executeQuery());
    }
  }

  private static String describeValue(ResultSet rows) throws SQLException {
    rows.next();
    Object value = rows.getObject(1);
    ResultSetMetaData columns = rows.getMetaData();
    return String.join(
        " ",
        value instanceof java.sql.Array array
            ? array.getBaseTypeName() + Arrays.toString((Object[]) array.getArray())
            : value.toString(),
        value.getClass().getName(),
        columns.getColumnTypeName(1),
        columns.getColumnClassName(1),
        String.valueOf(columns.getColumnType(1)));
  }

  private static int findJsonbType(Connection connection) throws SQLException {
    ResultSet types = connection.getMetaData().getTypeInfo();
    while (types.next()) {
      if (types.getString("TYPE_NAME").equals("jsonb")) {
        return types.getInt("DATA_TYPE");
      }
    }
    throw new SQLException("getTypeInfo has no row for jsonb");
  }
}
