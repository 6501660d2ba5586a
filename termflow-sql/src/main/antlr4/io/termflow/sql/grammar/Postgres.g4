// The PostgreSQL dialect. CharacterScanner produces the tokens, and takes the keywords and punctuation
// from the literals of this file. A new keyword is reserved unless it is listed in nonReserved.
grammar Postgres;

tokens {
    IDENTIFIER, QUOTED_IDENTIFIER, STRING, INTEGER, DECIMAL, PARAMETER, OPERATOR, SEMICOLON, INVALID,
    // A row of VALUES that has only constants, already converted to syntax nodes.
    CONSTANT_ROW
}

// Ends the parse at a PostgreSQL construct that the grammar recognizes only by its first tokens.
@parser::members {
private static void refuse(String construct) {
    throw io.termflow.core.TermflowException.createUnsupported(construct);
}

private String getPreviousWord() {
    return _input.LT(-1).getText().toUpperCase(java.util.Locale.ROOT);
}
}

root : (statement | utilityStatement) EOF ;

statement
    : query                                                                    # queryStatement
    | withClause? 'INSERT' 'INTO' qualifiedName ('AS' identifier)?
      (identifierList? (query | 'OVERRIDING' {refuse("INSERT ... OVERRIDING");}) | 'DEFAULT' 'VALUES')
      onConflict? returning?                                                   # insert
    | withClause? 'UPDATE' targetTable 'SET' assignments
      ('FROM' {refuse("UPDATE ... FROM");})? whereClause? returning?           # update
    | withClause? 'DELETE' 'FROM' targetTable ('USING' {refuse("DELETE ... USING");})?
      whereClause? returning?                                                  # delete
    | 'CREATE' 'TABLE' ifNotExists? qualifiedName
      ('(' (tableElement (',' tableElement)*)? ')' (externalTable | ('WITH' optionList)? tableSuffix?)
      | externalTable)                                                         # createTable
    | 'CREATE' 'TABLE' ifNotExists? qualifiedName identifierList? ('WITH' optionList)?
      'AS' query ('WITH' noData='NO'? 'DATA')?                                 # createTableAs
    | 'TRUNCATE' 'TABLE'? 'ONLY'? qualifiedName '*'? (',' {refuse("TRUNCATE of several tables in one statement");})?
      (('RESTART' | 'CONTINUE') 'IDENTITY')? dropBehavior?                     # truncate
    | 'DECLARE' identifier cursorOption* 'CURSOR' ((hold='WITH' | 'WITHOUT') 'HOLD')? 'FOR' query # declareCursor
    | 'CREATE' (replace='OR' 'REPLACE')? 'MATERIALIZED' 'VIEW' ifNotExists? qualifiedName identifierList?
      ('WITH' optionList)? 'AS' query ('WITH' noData='NO'? 'DATA')?            # createView
    | 'CREATE' (replace='OR' 'REPLACE')? 'VIEW' qualifiedName identifierList?
      ('WITH' optionList)? 'AS' query
      ('WITH' {refuse("WITH CHECK OPTION");})?                                 # createPlainView
    | 'CREATE' (replace='OR' 'REPLACE')? 'FUNCTION' qualifiedName '(' functionParameters? ')'
      ('RETURNS' (setOf='SETOF'? typeName | 'TABLE' '(' resultColumn (',' resultColumn)* ')'))?
      functionOption* functionBody?                                            # createFunction
    | 'DROP' 'FUNCTION' ifExists? functionReference (',' functionReference)* dropBehavior? # dropFunctions
    | 'ALTER' (relationKind | 'VIEW') ifExists? 'ONLY'? qualifiedName
      schemaAction (',' schemaAction)*                                         # alterSchema
    | 'CREATE' 'INDEX' 'CONCURRENTLY'? ifNotExists? identifier? 'ON' qualifiedName
      ('USING' label)? '(' sortItem (',' sortItem)* ')'
      ((IDENTIFIER | 'WHERE' | 'WITH') {refuse("CREATE INDEX ... " + getPreviousWord());})? # createIndex
    | 'DROP' 'INDEX' 'CONCURRENTLY'? ifExists? qualifiedName ('CASCADE' | 'RESTRICT')? # dropIndex
    | 'ALTER' relationKind ifExists? 'ONLY'? qualifiedName
      ('SET' optionList | isReset='RESET' optionList?)                           # alterRelation
    | 'ALTER' 'TABLE' ifExists? qualifiedName
      'RESUME' ('PARTITION' partitionNumber=INTEGER 'AT' 'OFFSET' nextOffset=INTEGER)? # resumeTable
    | 'CREATE' 'SOURCE' ifNotExists? identifier 'WITH' optionList              # createSource
    | 'ALTER' 'SOURCE' ifExists? identifier 'RESUME'                           # resumeSource
    | 'DROP' 'SOURCE' ifExists? identifier (cascade='CASCADE' | 'RESTRICT')?   # dropSource
    | 'CREATE' 'SINK' ifNotExists? identifier 'FROM' qualifiedName 'WITH' optionList # createSink
    | 'ALTER' 'SINK' ifExists? identifier 'RESUME'                             # resumeSink
    | 'DROP' 'SINK' ifExists? identifier (',' identifier)* ('CASCADE' | 'RESTRICT')? # dropSinks
    | 'DROP' (relationKind | 'VIEW') ifExists? qualifiedName (',' qualifiedName)*
      (cascade='CASCADE' | 'RESTRICT')?                                        # dropRelations
    | 'COPY' qualifiedName identifierList? direction=('FROM' | 'TO') copyTail  # copyTable
    | 'COPY' '(' 'SUBSCRIBE' 'TO'? (qualifiedName | '(' query ')') ('FROM' 'EPOCH' INTEGER)? ('WITH' optionList)? ')'
      'TO' copyTail                                                            # subscribe
    | 'COPY' '(' query ')' 'TO' copyTail                                       # copyQuery
    | 'COMMENT' 'ON' (relationKind | 'VIEW' | column='COLUMN') qualifiedName 'IS' (STRING | 'NULL') # comment
    | 'COMMENT' 'ON' (IDENTIFIER | 'DATABASE' | 'FUNCTION' | 'LANGUAGE' | 'INDEX' | 'SCHEMA' | 'ROLE' | 'CONSTRAINT' | 'CAST' | 'OPERATOR' | 'FOREIGN')
      {refuse("COMMENT ON " + getPreviousWord());}                             # otherComment
    | 'CALL' qualifiedName '(' expressionList? ')'                             # callProcedure
    | 'EXPLAIN' ('(' copyOption (',' copyOption)* ')' | analyze='ANALYZE'? 'VERBOSE'?)
      (statement | 'MATERIALIZED' 'VIEW' qualifiedName)                        # explain
    ;

utilityStatement
    : 'SET' ('SESSION' 'CHARACTERISTICS' 'AS')? 'TRANSACTION' transactionModes # setTransaction
    | 'SET' (local='LOCAL' | 'SESSION')?
      ( qualifiedName ('TO' | '=') (isDefault='DEFAULT' | optionValue (',' optionValue)*)
      | timeZone='TIME' 'ZONE' (isDefault=('DEFAULT' | 'LOCAL') | interval='INTERVAL' optionValue intervalFields? | optionValue)
      | alias=('SCHEMA' | 'NAMES' | 'ROLE') optionValue
      | 'SESSION' alias='AUTHORIZATION' (isDefault='DEFAULT' | optionValue)
      )                                                                        # setVariable
    | 'RESET' variableName                                                     # resetVariable
    | 'SHOW' variableName                                                      # showVariable
    | ('BEGIN' ('WORK' | 'TRANSACTION')? | 'START' 'TRANSACTION') transactionModes? # begin
    | verb=('COMMIT' | 'END' | 'ROLLBACK' | 'ABORT') ('WORK' | 'TRANSACTION')?
      ('AND' noChain='NO'? chain='CHAIN' )?                                    # endTransaction
    | (verb='SAVEPOINT' | verb='RELEASE' 'SAVEPOINT'?
      | verb='ROLLBACK' ('WORK' | 'TRANSACTION')? 'TO' 'SAVEPOINT'?) identifier # savepoint
    | 'UNLISTEN' ('*' | identifier)                                            # unlisten
    | 'CLOSE' (identifier | 'ALL')                                             # closeCursor
    | verb=('FETCH' | 'MOVE') fetchDirection? ('FROM' | 'IN')? identifier      # fetchCursor
    | 'DEALLOCATE' 'PREPARE'? (identifier | 'ALL')                             # deallocate
    | 'DISCARD' label                                                          # discard
    | 'FLUSH'                                                                  # flush
    | 'CREATE' 'EXTENSION' ifNotExists? name=identifier 'WITH'? ('SCHEMA' identifier)? 'CASCADE'? # createExtension
    | accessStatement                                                          # changeAccess
    ;

accessStatement
    : 'CREATE' ('ROLE' | 'GROUP' | user='USER') identifier 'WITH'? (roleOption | roleMembers)* # createRole
    | 'ALTER' ('ROLE' | 'USER') roleName ('IN' 'DATABASE' identifier)?
      ( 'SET' (qualifiedName ('TO' | '=') | timeZone='TIME' 'ZONE') (isDefault='DEFAULT' | optionValue (',' optionValue)*)
      | 'RESET' variableName )                                                 # alterRoleSetting
    | 'ALTER' ('ROLE' | 'USER') ('ALL' {refuse("ALTER ROLE ALL");} | roleName
      ('RENAME' 'TO' {refuse("ALTER ROLE ... RENAME");} | 'WITH'? roleOption*)) # alterRole
    | 'DROP' ('ROLE' | 'GROUP' | 'USER') ifExists? identifier (',' identifier)* # dropRoles
    | 'GRANT' roleNames 'TO' roleNames ('WITH' admin='ADMIN' 'OPTION')? grantedBy? # grantRoles
    | 'REVOKE' (admin='ADMIN' 'OPTION' 'FOR')? roleNames 'FROM' roleNames grantedBy? dropBehavior? # revokeRoles
    | privilegeChange                                                          # changePrivileges
    | 'ALTER' 'DEFAULT' 'PRIVILEGES' ('FOR' ('ROLE' | 'USER') roleNames | 'IN' 'SCHEMA' identifier (',' identifier)*)*
      privilegeChange                                                          # alterDefaultPrivileges
    | 'CREATE' 'SCHEMA' ifNotExists? (identifier ('AUTHORIZATION' roleName)? | 'AUTHORIZATION' roleName)
      (('CREATE' | 'GRANT') {refuse("a statement inside CREATE SCHEMA");})?    # createSchema
    | 'ALTER' 'SCHEMA' identifier ('RENAME' 'TO' identifier | 'OWNER' 'TO' roleName) # alterSchemaEntry
    | 'DROP' 'SCHEMA' ifExists? identifier (',' identifier)* dropBehavior?     # dropSchemas
    | 'ALTER' (relationKind | 'VIEW') ifExists? 'ONLY'? qualifiedName
      ('OWNER' 'TO' roleName | 'SET' 'SCHEMA' identifier)                      # alterRelationAccess
    | 'ALTER' 'FUNCTION' functionReference
      ('OWNER' 'TO' roleName | 'SET' 'SCHEMA' identifier | label {refuse("ALTER FUNCTION ... " + getPreviousWord());}) # alterFunctionAccess
    | 'REASSIGN' 'OWNED' 'BY' roleNames 'TO' roleName                          # reassignOwned
    | 'DROP' 'OWNED' 'BY' roleNames dropBehavior?                              # dropOwned
    ;

privilegeChange
    : grant='GRANT' privileges 'ON' privilegeTarget 'TO' roleNames ('WITH' 'GRANT' grantOption='OPTION')? grantedBy?
    | 'REVOKE' ('GRANT' grantOption='OPTION' 'FOR')? privileges 'ON' privilegeTarget 'FROM' roleNames grantedBy? dropBehavior?
    ;

privileges : 'ALL' 'PRIVILEGES'? columnPrivilege? | privilege columnPrivilege? (',' privilege columnPrivilege?)* ;
privilege : identifier | 'SELECT' | 'CREATE' | 'REFERENCES' ;
columnPrivilege : identifierList {refuse("a privilege on columns (grant it on a view of those columns)");} ;

privilegeTarget
    : all='ALL' label 'IN' 'SCHEMA' qualifiedName (',' qualifiedName)*
    | 'FUNCTION' functionReference (',' functionReference)*
    | label? qualifiedName (',' qualifiedName)* ('(' {refuse("a privilege on a procedure or routine");})?
    ;

cursorOption
    : 'ASENSITIVE' | 'INSENSITIVE' | 'NO' 'SCROLL'
    | ('BINARY' | 'SCROLL') {refuse("DECLARE ... " + getPreviousWord());}
    ;

fetchDirection
    : word=('NEXT' | 'PRIOR' | 'FIRST' | 'LAST' | 'FORWARD' | 'BACKWARD')
    | word=('FORWARD' | 'BACKWARD')? all='ALL'
    | word=('FORWARD' | 'BACKWARD' | 'ABSOLUTE' | 'RELATIVE')? ('+' | minus='-')? INTEGER
    ;

grantedBy : 'GRANTED' 'BY' roleName ;
dropBehavior : cascade='CASCADE' | 'RESTRICT' ;
roleName : identifier | keyword=('CURRENT_USER' | 'CURRENT_ROLE' | 'SESSION_USER') ;
roleNames : 'GROUP'? roleName (',' 'GROUP'? roleName)* ;
roleMembers : (kind='IN' ('ROLE' | 'GROUP') | kind=('ROLE' | 'USER' | 'ADMIN')) roleNames ;

ifExists : 'IF' 'EXISTS' ;
ifNotExists : 'IF' 'NOT' 'EXISTS' ;
relationKind : 'TABLE' | view='MATERIALIZED' 'VIEW' ;
alterAction : (IDENTIFIER | 'ALTER' | 'OWNER' | 'SET' (IDENTIFIER | 'SCHEMA')) {refuse("ALTER ... " + getPreviousWord());} ;
tableSuffix : (IDENTIFIER | 'PARTITION' | 'USING' | 'ON') {refuse("CREATE TABLE ... " + getPreviousWord());} ;
targetTable : 'ONLY'? qualifiedName ('AS'? identifier)? ;
returning : 'RETURNING' selectItem (',' selectItem)* ;
assignments : assignment (',' assignment)* ;
assignment : (identifier ('[' {refuse("assignment to a subscript");})? | identifierList) '=' expression ;

schemaAction
    : 'ADD' 'COLUMN'? ifNotExists? tableElement                                # addColumn
    | 'DROP' ('COLUMN'? ifExists? identifier (cascade='CASCADE' | 'RESTRICT')?
      | 'CONSTRAINT' {refuse("ALTER ... DROP CONSTRAINT");})                   # dropColumn
    | 'RENAME' ('COLUMN'? oldName=identifier)? 'TO' newName=identifier         # rename
    | alterAction                                                              # otherAction
    ;

onConflict
    : 'ON' 'CONFLICT'
      (identifierList ('WHERE' {refuse("an index predicate in ON CONFLICT");})? | 'ON' 'CONSTRAINT' identifier)?
      'DO' ('NOTHING' | 'UPDATE' 'SET' assignments whereClause?)
    ;

functionReference : qualifiedName (open='(' functionParameters? ')')? ;
functionParameters : functionParameter (',' functionParameter)* ;
resultColumn : identifier typeName ;

functionParameter
    : ('IN' | ('OUT' | 'INOUT' | 'VARIADIC') {refuse("a parameter with the mode " + getPreviousWord());})?
      identifier?? typeName (('DEFAULT' | '=') expression)?
    ;

functionOption
    : 'LANGUAGE' (identifier | language=STRING)
    | 'AS' body=STRING (',' STRING)?
    | ('SET' | 'WINDOW') {refuse("CREATE FUNCTION ... " + getPreviousWord());}
    | word=(IDENTIFIER | 'RETURNS' | 'NULL' | 'ON' | 'NOT' | 'ROWS' | INTEGER | DECIMAL)
    ;

functionBody : 'RETURN' expression | 'BEGIN' 'ATOMIC' (atomicStatement? SEMICOLON)* 'END' ;
atomicStatement : 'RETURN' expression | statement ;

externalTable : 'FROM' identifier 'TABLE' STRING ;

tableElement
    : identifier typeName columnConstraint*
    | ('CONSTRAINT' identifier)? ('PRIMARY' 'KEY' identifierList | otherConstraint)
    ;

columnConstraint
    : ('CONSTRAINT' identifier)?
      ( not='NOT'? 'NULL' | 'DEFAULT' operand | key='PRIMARY' 'KEY' | 'COLLATE' qualifiedName
      | 'METADATA' 'FROM' metadata=STRING
      | 'GENERATED' ('ALWAYS' 'AS' ('(' expression ')' 'STORED'? | 'IDENTITY' {refuse("GENERATED ... AS IDENTITY");})
                    | 'BY' {refuse("GENERATED ... AS IDENTITY");})
      | otherConstraint )
    ;

otherConstraint
    : ('UNIQUE' | 'CHECK' | 'REFERENCES' | 'FOREIGN' 'KEY' {refuse("FOREIGN KEY");} | 'LIKE')
      {refuse(getPreviousWord() + " in CREATE TABLE");}
    ;

optionList : '(' option (',' option)* ')' ;
option : label ('=' optionValue)? ;
optionValue : STRING | ('+' | '-')? (INTEGER | DECIMAL) | identifier | 'TRUE' | 'FALSE' | 'ON' | 'BINARY' ;

copyTail
    : (stream=('STDIN' | 'STDOUT') | 'PROGRAM'? STRING {refuse("COPY with a server file or program");}) 'WITH'?
      ('(' copyOption (',' copyOption)* ')' | legacyCopyOption*) ('WHERE' {refuse("COPY ... WHERE");})?
    ;

copyOption : label (optionValue | identifierList | star='*')? ;

legacyCopyOption
    : name=('BINARY' | 'CSV' | 'HEADER' | 'FREEZE')
    | name=('DELIMITER' | 'NULL' | 'QUOTE' | 'ESCAPE' | 'ENCODING') 'AS'? STRING
    | name='FORCE' (quote='QUOTE' | not='NOT'? 'NULL') (star='*' | identifier (',' identifier)*)
    ;

variableName
    : qualifiedName | 'ALL' | 'TIME' 'ZONE' | 'TRANSACTION' 'ISOLATION' 'LEVEL' | 'SESSION' 'AUTHORIZATION'
    ;

transactionModes : transactionMode (','? transactionMode)* ;

transactionMode
    : 'ISOLATION' 'LEVEL' isolationLevel | 'READ' access=('ONLY' | 'WRITE') | 'NOT'? 'DEFERRABLE'
    ;

isolationLevel : 'SERIALIZABLE' | 'REPEATABLE' 'READ' | 'READ' ('COMMITTED' | 'UNCOMMITTED') ;
roleOption
    : 'ENCRYPTED'? password='PASSWORD' (STRING | 'NULL') | 'CONNECTION' 'LIMIT' minus='-'? limitValue=INTEGER
    | IDENTIFIER (STRING | INTEGER)?
    ;

// Queries

query : withClause? queryBody orderBy? (limit offset? | offset limit?)? locking? ;
withClause : 'WITH' recursive='RECURSIVE'? commonTable (',' commonTable)* ;
commonTable : identifier identifierList? 'AS' ('NOT' 'MATERIALIZED' | materialized='MATERIALIZED')? '(' statement ')' ;
orderBy : 'ORDER' 'BY' sortItem (',' sortItem)* ;

sortItem
    : expression (direction=('ASC' | 'DESC') | 'USING' direction=('<' | '>'))?
      ('NULLS' nulls=('FIRST' | 'LAST'))?
    ;

limit
    : 'LIMIT' (expression | 'ALL')
    | fetch='FETCH' ('FIRST' | 'NEXT') operand? ('ROW' | 'ROWS') ('ONLY' | ties='WITH' 'TIES')
    ;

offset : 'OFFSET' expression ('ROW' | 'ROWS')? ;
locking : 'FOR' ('UPDATE' | 'NO' | 'KEY' | 'SHARE') {refuse("a locking clause such as FOR UPDATE");} ;

queryBody
    : 'SELECT' ('ALL' | distinct='DISTINCT' ('ON' '(' expressionList ')')?)?
      (selectItem (',' selectItem)*)? ('INTO' {refuse("SELECT INTO");})?
      fromClause? whereClause? groupBy?
      ('HAVING' having=expression)? ('WINDOW' namedWindow (',' namedWindow)*)?  # select
    | 'VALUES' valuesRow (',' valuesRow)*                                       # values
    | 'TABLE' qualifiedName                                                     # tableQuery
    | '(' query ')'                                                             # nestedQuery
    | queryBody operator='INTERSECT' (all='ALL' | 'DISTINCT')? queryBody        # setOperation
    | queryBody operator=('UNION' | 'EXCEPT') (all='ALL' | 'DISTINCT')? queryBody # setOperation
    ;

valuesRow : CONSTANT_ROW | '(' expressionList ')' ;
selectItem : '*' | expression ('AS' label | identifier)? ;
fromClause : 'FROM' fromItem (',' fromItem)* ;
whereClause : 'WHERE' expression ;
groupBy : 'GROUP' 'BY' ('ALL' | distinct='DISTINCT')? groupingElement (',' groupingElement)* ;

groupingElement
    : '(' ')'
    | kind=('ROLLUP' | 'CUBE') '(' expressionList ')'
    | kind='GROUPING' 'SETS' '(' groupingElement (',' groupingElement)* ')'
    | expression
    ;

namedWindow : identifier 'AS' windowSpecification ;
windowSpecification : '(' identifier?? ('PARTITION' 'BY' expressionList)? orderBy? frame? ')' ;

frame
    : unit=('ROWS' | 'RANGE' | 'GROUPS') ('BETWEEN' frameBound 'AND' frameBound | frameBound)
      ('EXCLUDE' (exclusion='CURRENT' 'ROW' | exclusion=('GROUP' | 'TIES') | 'NO' 'OTHERS'))?
    ;

frameBound : 'CURRENT' 'ROW' | (unbounded='UNBOUNDED' | operand) direction=('PRECEDING' | 'FOLLOWING') ;

fromItem : fromPrimary join* ;

join
    : ('CROSS' | natural='NATURAL' joinKind?) 'JOIN' fromPrimary
    | joinKind? 'JOIN' fromItem ('ON' expression | 'USING' identifierList ('AS' {refuse("an alias for USING");})?)
    ;

joinKind : 'INNER' | ('LEFT' | 'RIGHT' | 'FULL') 'OUTER'? ;

fromPrimary
    : 'ONLY'? qualifiedName tableAlias? ('TABLESAMPLE' {refuse("TABLESAMPLE");})? # namedTable
    | lateral='LATERAL'? '(' query ')' tableAlias?                              # derivedTable
    | 'LATERAL'? functionName '(' (argument (',' argument)*)? ')' ('WITH' ordinality='ORDINALITY')?
      (tableAlias | columnDefinitions)?                                         # functionTable
    | '(' fromItem ')' tableAlias?                                              # nestedJoin
    ;

tableAlias : 'AS'? identifier identifierList? ;
columnDefinitions
    : ('AS' alias=identifier? | alias=identifier) '(' names+=identifier typeName (',' names+=identifier typeName)* ')'
    ;

// Expressions. Alternatives are in order of falling precedence.

expressionList : expression (',' expression)* ;

expression
    : operand                                                                   # plainOperand
    | expression not='NOT'? 'BETWEEN' (symmetric='SYMMETRIC' | 'ASYMMETRIC')? operand 'AND' operand # between
    | expression not='NOT'? 'IN' '(' (query | expressionList) ')'               # in
    | expression (comparisonOperator | otherOperator | not='NOT'? like=('LIKE' | 'ILIKE'))
      quantifier=('ANY' | 'SOME' | 'ALL') '(' (query | expression) ')'          # quantified
    | expression not='NOT'? (kind=('LIKE' | 'ILIKE') | kind='SIMILAR' 'TO') operand ('ESCAPE' operand)? # like
    | expression 'OVERLAPS' {refuse("OVERLAPS");}                               # overlaps
    | expression comparisonOperator expression                                  # comparison
    | expression ('IS' not='NOT'? test=('NULL' | 'TRUE' | 'FALSE' | 'UNKNOWN') | test=('ISNULL' | 'NOTNULL')) # isTest
    | expression 'IS' not='NOT'? 'DISTINCT' 'FROM' expression                   # isDistinct
    | 'NOT' expression                                                          # negation
    | expression operator='AND' expression                                      # logical
    | expression operator='OR' expression                                       # logical
    ;

operand
    : primary                                                                   # plainPrimary
    | operand '::' typeName                                                     # postfixCast
    | operand '[' (lower=expression | lower=expression? slice=':' upper=expression?) ']' # subscript
    | operator=('+' | '-') operand                                              # sign
    | operand 'COLLATE' qualifiedName                                           # collate
    | operand 'AT' 'TIME' 'ZONE' operand                                        # atTimeZone
    | operand operator='^' operand                                              # arithmetic
    | operand operator=('*' | '/' | '%') operand                                # arithmetic
    | operand operator=('+' | '-') operand                                      # arithmetic
    | otherOperator operand                                                     # prefixOperation
    | operand otherOperator operand                                             # infixOperation
    ;

comparisonOperator : '=' | '<>' | '<' | '<=' | '>' | '>=' ;

otherOperator
    : OPERATOR
    | 'OPERATOR' '(' (identifier '.')? symbol=(OPERATOR | '=' | '<>' | '<' | '<=' | '>' | '>=' | '+' | '-' | '*' | '/' | '%' | '^') ')'
    ;

primary
    : (STRING | INTEGER | DECIMAL | PARAMETER | 'NULL' | 'TRUE' | 'FALSE' | 'DEFAULT') # constant
    | 'INTERVAL' STRING intervalFields?                                         # intervalLiteral
    | simpleType STRING                                                         # typedLiteral
    | 'CASE' subject=expression? whenClause+ ('ELSE' otherwise=expression)? 'END' # case
    | 'CAST' '(' expression 'AS' typeName ')'                                   # cast
    | 'EXISTS' '(' query ')'                                                    # exists
    | 'ARRAY' '[' ('[' {refuse("a multidimensional array");} | expressionList? ']') # array
    | 'ARRAY' '(' query ')'                                                     # arraySubquery
    | 'ROW' '(' expressionList? ')'                                             # row
    | 'EXTRACT' '(' (label | STRING) 'FROM' expression ')'                      # extract
    | 'POSITION' '(' operand 'IN' operand ')'                                   # position
    | 'SUBSTRING' '(' source=expression
      ('FROM' from=expression ('FOR' count=expression)? | 'FOR' count=expression ('FROM' from=expression)?
      | 'SIMILAR' from=expression 'ESCAPE' count=expression
      | ',' expressionList) ')'                                                 # substring
    | 'OVERLAY' '(' expression 'PLACING' expression 'FROM' expression ('FOR' expression)? ')' # overlay
    | 'TRIM' '(' side=('BOTH' | 'LEADING' | 'TRAILING')?
      ('FROM' expressionList | expressionList ('FROM' source=expression)?) ')'  # trim
    | name=('CURRENT_DATE' | 'CURRENT_TIME' | 'CURRENT_TIMESTAMP' | 'LOCALTIME' | 'LOCALTIMESTAMP'
      | 'CURRENT_USER' | 'CURRENT_ROLE' | 'SESSION_USER' | 'USER' | 'CURRENT_CATALOG' | 'CURRENT_SCHEMA')
      ('(' INTEGER? ')')?                                                       # keywordFunction
    | functionName '(' (star='*' | ('ALL' | distinct='DISTINCT')? argument (',' argument)* orderBy?)? ')'
      withinGroup? ('FILTER' '(' whereClause ')')? ('OVER' (identifier | windowSpecification))? # functionCall
    | qualifiedName ('.' star='*')?                                             # columnReference
    | '(' query ')'                                                             # scalarSubquery
    | '(' expressionList ')' ('.' {refuse("field selection");})?                # parenthesized
    ;

argument : (identifier ('=>' | ':' '='))? expression | 'VARIADIC' expression {refuse("VARIADIC");} ;
whenClause : 'WHEN' expression 'THEN' expression ;
withinGroup : 'WITHIN' 'GROUP' '(' orderBy ')' ;

typeName : (simpleType shapeModifiers? | 'INTERVAL' intervalFields) (array='[' INTEGER? ']' | array='ARRAY')* ;

simpleType
    : 'DOUBLE' precision='PRECISION'
    | ('CHARACTER' | 'CHAR') varying='VARYING' typeModifiers?
    | ('TIMESTAMP' | 'TIME') typeModifiers? zone=('WITH' | 'WITHOUT') 'TIME' 'ZONE'
    | qualifiedName typeModifiers?
    ;

typeModifiers : '(' INTEGER (',' negative='-'? INTEGER)? ')' ;
shapeModifiers : '(' qualifiedName (',' INTEGER)? ')' ;
intervalFields : intervalField ('TO' intervalField)? ;
intervalField : 'YEAR' | 'MONTH' | 'DAY' | 'HOUR' | 'MINUTE' | 'SECOND' ;

// Names

functionName : qualifiedName | 'LEFT' | 'RIGHT' ;
qualifiedName : identifier ('.' label)* ;
identifierList : '(' identifier (',' identifier)* ')' ;
identifier : IDENTIFIER | QUOTED_IDENTIFIER | nonReserved ;
label : identifier | reserved ;

nonReserved
    : 'ADMIN' | 'CONNECTION' | 'DATABASE' | 'GRANTED' | 'OPTION' | 'OWNED' | 'OWNER' | 'PRIVILEGES' | 'REASSIGN' | 'REVOKE'
    | 'ABSOLUTE' | 'ASENSITIVE' | 'BACKWARD' | 'CONTINUE' | 'CURSOR' | 'DECLARE' | 'FORWARD' | 'HOLD' | 'IDENTITY' | 'INSENSITIVE'
    | 'MOVE' | 'PRIOR' | 'RELATIVE' | 'RESTART' | 'SCROLL' | 'SHARE' | 'TRUNCATE'
    | 'ATOMIC' | 'EXTENSION' | 'FUNCTION' | 'INOUT' | 'LANGUAGE' | 'OUT' | 'RETURN' | 'RETURNS' | 'SETOF'
    | 'ALWAYS' | 'METADATA' | 'STORED'
    | 'ADD' | 'CLOSE' | 'COMMENT' | 'CONCURRENTLY' | 'INDEX' | 'RELEASE' | 'RENAME' | 'RESUME' | 'SAVEPOINT' | 'SINK' | 'SOURCE' | 'UNLISTEN'
    | 'ABORT' | 'ALTER' | 'AT' | 'BEGIN' | 'BETWEEN' | 'BY' | 'CALL' | 'CASCADE' | 'CHAIN' | 'CHAR'
    | 'CHARACTER' | 'CHARACTERISTICS' | 'COMMIT' | 'COMMITTED' | 'CONFLICT' | 'COPY' | 'CSV' | 'CUBE'
    | 'CURRENT' | 'DATA' | 'DAY' | 'DEALLOCATE' | 'DELETE' | 'DELIMITER' | 'DISCARD' | 'DOUBLE' | 'DROP'
    | 'ENCODING' | 'ENCRYPTED' | 'EPOCH' | 'ESCAPE' | 'EXCLUDE' | 'EXISTS' | 'EXPLAIN' | 'EXTRACT'
    | 'FILTER' | 'FIRST' | 'FLUSH' | 'FOLLOWING' | 'FORCE' | 'GENERATED' | 'GROUPING' | 'GROUPS'
    | 'HEADER' | 'HOUR' | 'IF' | 'INSERT' | 'INTERVAL' | 'ISOLATION' | 'KEY' | 'LAST' | 'LEVEL' | 'LOCAL'
    | 'MATERIALIZED' | 'MINUTE' | 'MONTH' | 'NAMES' | 'NEXT' | 'NO' | 'NOTHING' | 'NULLS' | 'OPERATOR'
    | 'ORDINALITY' | 'OTHERS' | 'OVER' | 'OVERLAY' | 'OVERRIDING' | 'PARTITION' | 'PASSWORD' | 'POSITION' | 'PRECEDING'
    | 'PRECISION' | 'PREPARE' | 'PROGRAM' | 'QUOTE' | 'RANGE' | 'READ' | 'RECURSIVE' | 'REPEATABLE' | 'REPLACE' | 'RESET' | 'RESTRICT' | 'ROLE' | 'ROLLBACK' | 'ROLLUP' | 'ROW' | 'ROWS' | 'SCHEMA'
    | 'SECOND' | 'SERIALIZABLE' | 'SESSION' | 'SET' | 'SETS' | 'SHOW' | 'START' | 'STDIN' | 'STDOUT'
    | 'SUBSCRIBE' | 'SUBSTRING' | 'TIES' | 'TIME' | 'TIMESTAMP' | 'TRANSACTION' | 'TRIM' | 'UNBOUNDED'
    | 'UNCOMMITTED' | 'UNKNOWN' | 'UPDATE' | 'VALUES' | 'VARIADIC' | 'VARYING' | 'VIEW' | 'WITHIN' | 'WITHOUT'
    | 'WORK' | 'WRITE' | 'YEAR' | 'ZONE'
    ;

reserved
    : 'ALL' | 'ANALYZE' | 'AND' | 'ANY' | 'ARRAY' | 'AS' | 'ASC' | 'ASYMMETRIC' | 'AUTHORIZATION'
    | 'BINARY' | 'BOTH' | 'CASE' | 'CAST' | 'CHECK' | 'COLLATE' | 'COLUMN' | 'CONSTRAINT' | 'CREATE'
    | 'CROSS' | 'CURRENT_CATALOG' | 'CURRENT_DATE' | 'CURRENT_ROLE' | 'CURRENT_SCHEMA' | 'CURRENT_TIME'
    | 'CURRENT_TIMESTAMP' | 'CURRENT_USER' | 'DEFAULT' | 'DEFERRABLE' | 'DESC' | 'DISTINCT' | 'DO'
    | 'ELSE' | 'END' | 'EXCEPT' | 'FALSE' | 'FETCH' | 'FOR' | 'FOREIGN' | 'FREEZE' | 'FROM' | 'FULL'
    | 'GRANT' | 'GROUP' | 'HAVING' | 'ILIKE' | 'IN' | 'INNER' | 'INTERSECT' | 'INTO' | 'IS' | 'ISNULL'
    | 'JOIN' | 'LATERAL' | 'LEADING' | 'LEFT' | 'LIKE' | 'LIMIT' | 'LOCALTIME' | 'LOCALTIMESTAMP'
    | 'NATURAL' | 'NOT' | 'NOTNULL' | 'NULL' | 'OFFSET' | 'ON' | 'ONLY' | 'OR' | 'ORDER' | 'OUTER'
    | 'OVERLAPS' | 'PLACING' | 'PRIMARY' | 'REFERENCES' | 'RETURNING' | 'RIGHT' | 'SELECT' | 'SESSION_USER'
    | 'SIMILAR' | 'SOME' | 'SYMMETRIC' | 'TABLE' | 'TABLESAMPLE' | 'THEN' | 'TO' | 'TRAILING' | 'TRUE'
    | 'UNION' | 'UNIQUE' | 'USER' | 'USING' | 'VERBOSE' | 'WHEN' | 'WHERE' | 'WINDOW' | 'WITH'
    ;
