-- The course registration rules. Each operation is one call of one function.
-- Writers lock rows in one order: the student, then sections, courses and quotas, each by id.
-- The hottest row is therefore locked last, and held for the shortest time.

CREATE TEMPORARY TABLE departments_csv (department_id text, name text, quota int);
CREATE TEMPORARY TABLE courses_csv (course_id text, department_id text, title text, credits int, capacity int);
CREATE TEMPORARY TABLE sections_csv (
  section_id text, course_id text, capacity int, days text, start_time time, end_time time);
CREATE TEMPORARY TABLE students_csv (student_id text, max_credits int, department_ids text);
CREATE TEMPORARY TABLE enrollments_csv (student_id text, section_id text);

-- Low fill factors keep updates heap-only, and spread hot rows over pages.
CREATE TABLE departments (id text PRIMARY KEY, quota int NOT NULL);
CREATE TABLE quota_stripes (
  department_id text, stripe int, remaining int NOT NULL, PRIMARY KEY (department_id, stripe)
) WITH (fillfactor = 10);
CREATE TABLE courses (
  id text PRIMARY KEY, department_id text NOT NULL, capacity int NOT NULL, enrolled int NOT NULL
) WITH (fillfactor = 30);
CREATE INDEX ON courses (department_id);
CREATE TABLE sections (id text PRIMARY KEY, capacity int NOT NULL, enrolled int NOT NULL) WITH (fillfactor = 30);
CREATE TABLE students (
  id text PRIMARY KEY, max_credits int NOT NULL, version int NOT NULL, quota_stripe int NOT NULL,
  department_ids text[] NOT NULL, section_ids text[] NOT NULL
) WITH (fillfactor = 50);
CREATE TABLE rosters (section_id text, student_id text, PRIMARY KEY (section_id, student_id));

-- The immutable attributes of a section, which are read without a lock.
CREATE TABLE listings (
  id text PRIMARY KEY, course_id text NOT NULL, department_id text NOT NULL, credits int NOT NULL,
  day_mask int NOT NULL, start_time time, end_time time);
CREATE INDEX ON listings (department_id);

-- Takes a seat from another stripe of a quota. It rejects only if all stripes are empty at one instant.
-- Locking them all can deadlock, in which case the client retries.
CREATE FUNCTION borrow_quota(department text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  free_stripe int;
BEGIN
  -- One snapshot with no seat is enough to reject.
  IF NOT EXISTS (SELECT FROM quota_stripes WHERE department_id = department AND remaining > 0) THEN
    RAISE 'QUOTA_EXHAUSTED';
  END IF;
  SELECT stripe INTO free_stripe FROM quota_stripes WHERE department_id = department AND remaining > 0
    LIMIT 1 FOR NO KEY UPDATE SKIP LOCKED;
  IF NOT FOUND THEN
    SELECT min(stripe) FILTER (WHERE remaining > 0) INTO free_stripe
      FROM (SELECT * FROM quota_stripes WHERE department_id = department ORDER BY stripe FOR NO KEY UPDATE) locked;
    IF free_stripe IS NULL THEN RAISE 'QUOTA_EXHAUSTED'; END IF;
  END IF;
  UPDATE quota_stripes SET remaining = remaining - 1 WHERE department_id = department AND stripe = free_stripe;
END $$;

-- Enrolls (from_id is null), drops (to_id is null) or swaps.
CREATE FUNCTION change_enrollment(student_key text, from_id text, to_id text) RETURNS int LANGUAGE plpgsql AS $$
DECLARE
  student students;
  dropped listings;
  added listings;
  schedule record;
BEGIN
  IF from_id IS NOT NULL THEN
    SELECT * INTO dropped FROM listings WHERE id = from_id;
    IF NOT FOUND THEN RAISE 'NOT_FOUND'; END IF;
  END IF;
  IF to_id IS NOT NULL THEN
    SELECT * INTO added FROM listings WHERE id = to_id;
    IF NOT FOUND THEN RAISE 'NOT_FOUND'; END IF;
  END IF;
  SELECT * INTO student FROM students WHERE id = student_key FOR NO KEY UPDATE;
  IF NOT FOUND THEN RAISE 'NOT_FOUND'; END IF;

  IF from_id IS NOT NULL THEN
    IF from_id <> ALL (student.section_ids) THEN RAISE 'NOT_ENROLLED'; END IF;
    student.section_ids := array_remove(student.section_ids, from_id);
    DELETE FROM rosters WHERE section_id = from_id AND student_id = student_key;
  END IF;
  IF to_id IS NOT NULL THEN
    IF added.department_id <> ALL (student.department_ids) THEN RAISE 'NOT_A_MEMBER'; END IF;
    SELECT bool_or(course_id = added.course_id) AS has_course,
           bool_or(day_mask & added.day_mask <> 0 AND start_time < added.end_time AND added.start_time < end_time)
             AS has_conflict,
           coalesce(sum(credits), 0) AS credits
      INTO schedule FROM listings WHERE id = ANY (student.section_ids);
    IF schedule.has_course THEN RAISE 'ALREADY_ENROLLED'; END IF;
    IF schedule.has_conflict THEN RAISE 'TIME_CONFLICT'; END IF;
    IF schedule.credits + added.credits > student.max_credits THEN RAISE 'CREDIT_LIMIT'; END IF;
    student.section_ids := student.section_ids || to_id;
    INSERT INTO rosters VALUES (to_id, student_key);
  END IF;
  UPDATE students SET section_ids = student.section_ids, version = version + 1 WHERE id = student_key;

  -- At each level, the dropped row is updated before or after the added one, according to its id.
  -- A swap within one course or department leaves that counter alone.
  IF from_id IS DISTINCT FROM to_id THEN
    IF to_id IS NULL OR from_id < to_id THEN
      UPDATE sections SET enrolled = enrolled - 1 WHERE id = from_id;
    END IF;
    IF to_id IS NOT NULL THEN
      UPDATE sections SET enrolled = enrolled + 1 WHERE id = to_id AND enrolled < capacity;
      IF NOT FOUND THEN RAISE 'SECTION_FULL'; END IF;
    END IF;
    IF from_id > to_id THEN
      UPDATE sections SET enrolled = enrolled - 1 WHERE id = from_id;
    END IF;
  END IF;

  IF dropped.course_id IS DISTINCT FROM added.course_id THEN
    IF to_id IS NULL OR dropped.course_id < added.course_id THEN
      UPDATE courses SET enrolled = enrolled - 1 WHERE id = dropped.course_id;
    END IF;
    IF to_id IS NOT NULL THEN
      UPDATE courses SET enrolled = enrolled + 1 WHERE id = added.course_id AND enrolled < capacity;
      IF NOT FOUND THEN RAISE 'COURSE_FULL'; END IF;
    END IF;
    IF dropped.course_id > added.course_id THEN
      UPDATE courses SET enrolled = enrolled - 1 WHERE id = dropped.course_id;
    END IF;
  END IF;

  IF dropped.department_id IS DISTINCT FROM added.department_id THEN
    IF to_id IS NULL OR dropped.department_id < added.department_id THEN
      UPDATE quota_stripes SET remaining = remaining + 1
        WHERE department_id = dropped.department_id AND stripe = student.quota_stripe;
    END IF;
    IF to_id IS NOT NULL THEN
      UPDATE quota_stripes SET remaining = remaining - 1
        WHERE department_id = added.department_id AND stripe = student.quota_stripe AND remaining > 0;
      IF NOT FOUND THEN PERFORM borrow_quota(added.department_id); END IF;
    END IF;
    IF dropped.department_id > added.department_id THEN
      UPDATE quota_stripes SET remaining = remaining + 1
        WHERE department_id = dropped.department_id AND stripe = student.quota_stripe;
    END IF;
  END IF;
  RETURN student.version + 1;
END $$;

CREATE FUNCTION change_membership(student_key text, department text, is_joining boolean) RETURNS int
LANGUAGE plpgsql AS $$
DECLARE
  student students;
BEGIN
  SELECT * INTO student FROM students WHERE id = student_key FOR NO KEY UPDATE;
  IF NOT FOUND OR NOT EXISTS (SELECT FROM departments WHERE id = department) THEN RAISE 'NOT_FOUND'; END IF;
  IF is_joining THEN
    IF department = ANY (student.department_ids) THEN RAISE 'ALREADY_A_MEMBER'; END IF;
    student.department_ids := student.department_ids || department;
  ELSE
    IF department <> ALL (student.department_ids) THEN RAISE 'NOT_A_MEMBER'; END IF;
    IF EXISTS (SELECT FROM listings WHERE id = ANY (student.section_ids) AND department_id = department) THEN
      RAISE 'STILL_ENROLLED';
    END IF;
    IF cardinality(student.department_ids) = 1 THEN RAISE 'LAST_DEPARTMENT'; END IF;
    student.department_ids := array_remove(student.department_ids, department);
  END IF;
  UPDATE students SET department_ids = student.department_ids, version = version + 1 WHERE id = student_key;
  RETURN student.version + 1;
END $$;

CREATE FUNCTION set_capacity(section text, new_capacity int) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF NOT EXISTS (SELECT FROM listings WHERE id = section) THEN RAISE 'NOT_FOUND'; END IF;
  UPDATE sections SET capacity = new_capacity WHERE id = section AND enrolled <= new_capacity;
  IF NOT FOUND THEN RAISE 'BELOW_ENROLLMENT'; END IF;
END $$;

-- Each read is one statement, so it sees one snapshot and takes no lock.
CREATE VIEW schedules AS
  SELECT id, version, ARRAY(SELECT unnest(section_ids) ORDER BY 1) AS section_ids,
         ARRAY(SELECT unnest(department_ids) ORDER BY 1) AS department_ids
  FROM students;
CREATE VIEW section_rosters AS
  SELECT *, ARRAY(SELECT student_id FROM rosters WHERE section_id = id ORDER BY 1) AS student_ids FROM sections;
CREATE VIEW audits AS
  SELECT id,
         quota - (SELECT sum(remaining) FROM quota_stripes WHERE department_id = d.id) AS quota_used,
         (SELECT coalesce(sum(enrolled), 0) FROM courses WHERE department_id = d.id) AS course_total,
         (SELECT coalesce(sum(enrolled), 0) FROM listings JOIN sections USING (id) WHERE department_id = d.id)
           AS section_total
  FROM departments d;

CREATE VIEW students_export AS
  SELECT id AS student_id, version, array_to_string(department_ids, ' ') AS department_ids,
         array_to_string(section_ids, ' ') AS section_ids
  FROM students;
CREATE VIEW sections_export AS
  SELECT id AS section_id, capacity, enrolled, array_to_string(student_ids, ' ') AS student_ids FROM section_rosters;
CREATE VIEW courses_export AS SELECT id AS course_id, enrolled FROM courses;
CREATE VIEW departments_export AS SELECT id AS department_id, quota_used FROM audits;
