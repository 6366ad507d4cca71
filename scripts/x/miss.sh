grep -hv "shared objects" "$@" | awk '{print $2}' | sed 's/\/0x.*//' | sort | uniq -c | awk '$1>=2 {print $2, $1}' | sed 's/org.hollowmere.//' | tr '\n' ';'
