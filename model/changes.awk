# Reduces the output of `spin -t -p -g` to one line per step: the variables that the step changed.
/^\t\t[a-z_]+(\[[0-9]+\])? = / && $1 != "cursor" && $1 != "count" {
  if ($3 != values[$1] + 0) changes = changes " " $1 "=" $3
  values[$1] = $3
}
/\[first = 0\]/ || /assertion violated/ {
  if (changes != "") print ++step ":" changes
  changes = ""
}
/text of failed assertion/ { print }
